#!/usr/bin/env python3
"""Usage: profile_node.py LIBRARY PID DELAY_SECONDS ROW_COUNT

Samples a node for 8 s with the async-profiler LIBRARY. Prints the percentage of CPU time in each package, and in each
innermost method of Rondo. Needs JAVA_HOME.
"""

import collections
import os
import re
import subprocess
import sys
import tempfile
import time


def format_shares(counts: collections.Counter[str], row_count: int) -> str:
    return " ".join(f"{name}={100 * count / counts.total():.1f}" for name, count in counts.most_common(row_count))


def main(library: str, pid: str, delay_seconds: str, row_count: str) -> None:
    command = [os.environ["JAVA_HOME"] + "/bin/jcmd", pid, "JVMTI.agent_load", library]
    packages: collections.Counter[str] = collections.Counter()
    methods: collections.Counter[str] = collections.Counter()
    with tempfile.NamedTemporaryFile("r") as output:
        time.sleep(int(delay_seconds))
        subprocess.run([*command, '"start,event=cpu,interval=2ms"'], check=True, capture_output=True)
        time.sleep(8)
        subprocess.run([*command, f'"stop,collapsed,file={output.name}"'], check=True, capture_output=True)
        for line in output:
            stack, count = line.rsplit(" ", 1)
            frames = [frame for frame in stack.split(";") if frame.startswith("io/rondo") and "$$Lambda" not in frame]
            native = re.search("Compile|Shenandoah|G1|rocksdb", stack)
            path = frames[-1].split("/")[2:] if frames else [native[0] if native else "other"] * 2
            packages["/".join(path[:-1])] += int(count)
            methods[path[-1]] += int(count)
    print(format_shares(packages, 26))
    print(format_shares(methods, int(row_count)))


if __name__ == "__main__":
    main(*sys.argv[1:])
