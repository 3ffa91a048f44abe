// An exiting interpreter ends a daemon thread that asks for the GIL, by unwinding its stack. Nearly
// any call of Python's C API may ask: an allocation can start the collector, which runs finalizers.
// The destructors on the way would touch Python objects without the GIL, so such a thread stops
// for good at the first frame of this module instead, as every thread does from Python 3.14 on.
//
// The unwinder consults the personality routine before it runs any cleanup of a frame. The linker's
// --wrap makes this function that routine, for this module alone, nanobind's part included.
#include "bindings/interpreter.h"

#include <unistd.h>
#include <unwind.h>

namespace {

bool is_interpreter_exiting() {
#if PY_VERSION_HEX >= 0x030D0000
  return Py_IsFinalizing() != 0;
#else
  return _Py_IsFinalizing() != 0;
#endif
}

}  // namespace

using Personality = _Unwind_Reason_Code(int, _Unwind_Action, _Unwind_Exception_Class,
                                        _Unwind_Exception*, _Unwind_Context*);
Personality usual_personality asm("__real___gxx_personality_v0");
Personality parking_personality asm("__wrap___gxx_personality_v0");

_Unwind_Reason_Code parking_personality(int version, _Unwind_Action actions,
                                        _Unwind_Exception_Class kind, _Unwind_Exception* exception,
                                        _Unwind_Context* context) {
  if ((actions & _UA_FORCE_UNWIND) != 0 && is_interpreter_exiting()) {
    for (;;) ::pause();
  }
  return usual_personality(version, actions, kind, exception, context);
}
