"""The threads that run blocking calls for asyncio take all the work that they are given."""

import queue
import threading

from plasmid import threads
from support import PATIENCE_SECONDS


def test_work_is_done_after_a_thread_was_called_on_just_as_its_rest_ended():
    crew, ran_on = threads._Crew(), queue.SimpleQueue()

    def submit():
        crew.submit(lambda: ran_on.put(threading.current_thread()), daemon=True)

    late_calls = [submit]

    class Idle(list):
        def remove(self, bell):
            if late_calls:
                late_calls.pop()()
            super().remove(bell)

    crew._idle = Idle()
    submit()
    first = ran_on.get(timeout=PATIENCE_SECONDS)
    assert ran_on.get(timeout=PATIENCE_SECONDS) is first
    first.join(PATIENCE_SECONDS)
    submit()
    assert ran_on.get(timeout=PATIENCE_SECONDS) is not first
