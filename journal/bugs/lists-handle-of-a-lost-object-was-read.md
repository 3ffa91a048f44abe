# A handle from `lost` called a living object lost, and failed other reads

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** A paused node returned with its copies. A get of the handle that `refs` had given meanwhile raised `ObjectLost` for good, and while it ran, gets of the real ref on that node raised `InvalidArgument`.

**Cause.** The handle is a ref of size 0 and checksum 0. A read made a store entry of that size under the object's id, and holders denied that they had such an object.

**Fix.** No object has that size and checksum, so the client knows a handle by them, and every read, adoption and push refuses it by name.

**Test.** `test_a_handle_from_lost_is_refused_by_every_read`.

**Cost.** A gather or a stream with one such handle is refused as a whole.
