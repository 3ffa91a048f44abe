# A strict policy for OpenSSL looked like tampering

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** With security level 4 in `openssl.cnf`, encrypting nodes said `ready` but could never connect. Gets raised `OwnerDied`, and the log blamed damaged traffic.

**Cause.** That level forbids AES-128, but only a handshake says so. A machine's `VerifyMode` had the same effect.

**Fix.** A node that encrypts shakes hands with itself in memory as it starts, and exits with the reason if that fails. It does not lower the machine's level. It asks for no client certificate, whatever `VerifyMode` says, since the shared key proves who the client is.

**Test.** `test_under_a_policy_for_openssl_nodes_connect_or_do_not_start`.

**Cost.** One handshake at the start.
