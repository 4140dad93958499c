#!/usr/bin/env python3
"""Usage: profile_hot_loop.py LIBRARY SECONDS ROW_COUNT

The --profiler of bin/benchmark, which sets PIDS and PREFIX. Samples all nodes with the async-profiler LIBRARY. Prints the percentage of a core
that each node's event loops and other threads use, and the shares of the classes in the busiest event loop. Needs JAVA_HOME.
"""

import collections
import os
import re
import subprocess
import sys
import time

INTERVAL_MILLIS = 2
HELPER_PATTERN = re.compile(r"/bytes/|Lambda|Keys\.|Invariants|Murmur")


def get_owner(frames: list[str]) -> str:
    if any(re.match(r"entry_SYSCALL|asm_|.*linux/Native|.*epoll/Native|.*unix/", frame) for frame in frames):
        return "kernel"
    own_frames = [frame for frame in frames if frame.startswith("io/rondo") and not HELPER_PATTERN.search(frame)]
    return re.sub(r"[$.].*", "", own_frames[-1].split("/")[-1]) if own_frames else "other"


def run_agent_command(library: str, pids: list[str], command: str) -> None:
    jcmd = os.environ["JAVA_HOME"] + "/bin/jcmd"
    arguments = [[jcmd, pid, "JVMTI.agent_load", library, f'"{command.format(pid=pid)}"'] for pid in pids]
    for process in [subprocess.Popen(argument, stdout=subprocess.DEVNULL) for argument in arguments]:
        process.wait()


def main(library: str, seconds: str, row_count: str) -> None:
    pids = os.environ["PIDS"].split()
    path = os.environ["PREFIX"] + ".{pid}.collapsed"
    run_agent_command(library, pids, f"start,event=cpu,threads,interval={INTERVAL_MILLIS}ms,timeout={seconds},collapsed,file={path}")
    time.sleep(int(seconds) + 1)
    loops: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for pid in pids:
        threads: collections.Counter[str] = collections.Counter()
        with open(path.format(pid=pid), encoding="utf-8") as file:
            for line in file:
                stack, count = line.rsplit(" ", 1)
                frames = stack.split(";")
                is_loop = frames[0].startswith("[loop")
                threads[re.sub(r" tid.*|[][]" if is_loop else r"[-:# \d]|tid.*|[][]", "", frames[0])[:9]] += int(count)
                if is_loop:
                    loops[frames[0]][get_owner(frames)] += int(count)
        percents = {name: count * INTERVAL_MILLIS // (10 * int(seconds)) for name, count in sorted(threads.items())}
        print(*(f"{name}={percent}" for name, percent in percents.items() if percent >= 5))
    busiest = max(loops.values(), key=collections.Counter.total)
    print(*(f"{name}={100 * count / busiest.total():.1f}" for name, count in busiest.most_common(int(row_count))))


main(*sys.argv[1:])
