"""Does a disk stall for the bytes that it is given, or for the files that are deleted?

Usage: stalls.py FOLDER MB_PER_S SECONDS. Nine writers make files of 8 MiB, as seals do, and nine
others sync 64 KiB every 5 ms, as logs do. In every other period of 2 s, half of the files are deleted.
"""

import os
import sys
import threading
import time
from collections import Counter, defaultdict, deque

folder, rate, seconds = sys.argv[1], int(sys.argv[2]) * 1e6, int(sys.argv[3])
began, step = time.monotonic(), os.urandom(2 << 20)
syncs, written, deleted = defaultdict(list), Counter(), Counter()


def period():
    return int(time.monotonic() - began) // 2


def log(number):
    file, at = os.open(f"{folder}/log-{number}", os.O_CREAT | os.O_WRONLY), 0
    while period() < seconds // 2:
        start = time.monotonic()
        written[period()] += os.pwrite(file, step[:65536], at % (128 << 20))
        os.fdatasync(file)
        syncs[period()].append(time.monotonic() - start)
        at += 65536
        time.sleep(max(0, start + 0.005 - time.monotonic()))


def seal(number):
    files, count = deque(), 0
    while period() < seconds // 2:
        start, count = time.monotonic(), count + 1
        files.append(f"{folder}/seal-{number}-{count}")
        with open(files[-1], "wb", buffering=0) as file:
            for _ in range(4):
                written[period()] += file.write(step)
                os.fdatasync(file.fileno())
        if period() % 2 and len(files) > 3:
            os.unlink(files[-4])
            del files[-4]
            deleted[period()] += 1
        time.sleep(max(0, start + 9 * 4 * len(step) / rate - time.monotonic()))


threads = [threading.Thread(target=work, args=[n]) for work in (log, seal) for n in range(9)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
periods = range(seconds // 2)
print("MB/s:", *(written[p] // 2_000_000 for p in periods))
print("files deleted:", *(deleted[p] for p in periods))
print("sync p99, ms:", *(round(1e3 * sorted(syncs[p] or [0])[len(syncs[p]) * 99 // 100]) for p in periods))
