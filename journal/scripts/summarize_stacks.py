#!/usr/bin/env python3
"""Usage: summarize_stacks.py COLLAPSED_FILE MIN_PERCENT [PATTERN]

Prints each stage's share of a profile, and within the stages around the engine, the share of each innermost method of Rondo with the
system call or class below it. With PATTERN, prints the call tree below the frames that match instead.
"""
import re
import sys
from collections import Counter, defaultdict

# A sample belongs to the stage of its innermost frame that matches.
STAGES = {
    "cql": r"io.rondo.cql",
    "rows": r"io.rondo.storage.(rows|index)|rocksdb",
    "engine": r"io.rondo.(protocol.(?!bytes|row.|ring)|membership)",
    "journal": r"io.rondo.storage.(?!linux)",
    "client": r"io.rondo.server.client",
    "routing": r"io.rondo.server.(routing|metrics)",
    "peer": r"io.rondo.server.peer",
    "loop": r"io.rondo.server",
    "generator": r"io.rondo.workload",
    "compiler": r"CompileBroker",
    "collector": r"G1|Shenandoah|WorkerThread::run|VMThread",
}


def shorten(frame: str) -> str:
    return frame.rsplit("/", 1)[-1].removesuffix("_[k]").removesuffix("_[i]").removeprefix("io.rondo.")


def main(file: str, min_percent: str, pattern: str | None = None) -> None:
    stages: defaultdict[str, Counter[str]] = defaultdict(Counter)
    tree: Counter[tuple[str, ...]] = Counter()
    for line in open(file):
        stack, count = line.rsplit(" ", 1)
        frames = [frame for frame in stack.split(";") if "$$Lambda" not in frame or frame.endswith("]")]
        code = [frame for frame in frames if not frame.endswith("]")]
        stage, frame = next(((stage, frame) for frame in reversed(code) for stage in STAGES if re.search(STAGES[stage], frame)), ("other", ""))
        detail = next((frame for frame in frames if re.search(r"__x64_sys|asm_.*interrupt|SslHandler.(un)?wrap$", frame)), "")
        detail = re.sub(r"\$\$.*", "", frames[-1]).split(".")[-1] if file.endswith("alloc") else detail.removeprefix("__x64_sys_")
        stages[stage][f"{shorten(frame)}:{shorten(detail)}"] += int(count)
        start = next((index for index, frame in enumerate(frames) if pattern and re.search(pattern, frame)), len(frames))
        for end in range(start, len(frames)):
            tree[tuple(frames[start:end + 1])] += int(count)
    percent = sum(counts.total() for counts in stages.values()) / 100
    threshold = float(min_percent) * percent
    for path in sorted(path for path in tree if tree[path] >= threshold and tree[path] < 0.95 * tree.get(path[:-1], sys.maxsize)):
        print(f"{len(path)} {shorten(path[-1])} {tree[path] / percent:.1f}")
    for stage, counts in sorted(stages.items()) if pattern is None else []:
        rows = [] if stage in ("cql", "rows", "engine", "compiler") else counts.most_common()
        print(f"{stage} {counts.total() / percent:.1f}:", *(f"{name}={count / percent:.1f}" for name, count in rows if count >= threshold))
    print("total", round(100 * percent))


main(*sys.argv[1:])
