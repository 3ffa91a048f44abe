"""One worker process: one owner, with a thread for each kind of traffic in the profile.

The driver sends one word at a time on standard input: `stop` ends the traffic, `free` frees
everything, and the end of input closes.
"""

import contextlib
import gc
import os
import sys
import threading
import time
import traceback
from pathlib import Path

import plasmid
from calls import now
from traffic_of_ranges import TrafficOfRanges


class Worker(TrafficOfRanges):
    def repeat(self, step):
        while not self.stopping.is_set():
            step()

    def watch_gathers(self):
        self.me.watch_gathers(0.6 * self.T)
        time.sleep(self.T / 20)

    def watch_stalls(self):
        before = now()
        time.sleep(0.02)
        if now() - before > 0.05:
            self.lines.write(stall=[before + 0.02, now()], who=self.name, host=self.host)

    def main(self):
        steps = [
            getattr(self, name) for name in self.run["traffic"] + ["watch_gathers", "watch_stalls"]
        ]
        traffic = threading.Thread(
            target=self.together, args=[[lambda s=s: self.repeat(s) for s in steps]], daemon=True
        )
        traffic.start()
        print("ready", flush=True)
        for word in sys.stdin:
            self.stopping.set()
            traffic.join()
            if word == "free\n":
                self.tidy(everything=True)
                gc.collect()
            print("done", flush=True)
        self.stopping.set()
        with contextlib.suppress(plasmid.Error):
            self.store.close()
        traffic.join()
        os._exit(0)


def _script_failed(arguments):
    traceback.print_exception(arguments.exc_value)
    os._exit(99)


if __name__ == "__main__":
    sys.setswitchinterval(0.001)
    threading.excepthook = _script_failed
    Worker(Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3], int(sys.argv[4])).main()
