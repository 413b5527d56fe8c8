"""Additions to record_kit: a replica's status, metrics and logs, bulk writes, own namespaces, and a node's own clocks."""
import itertools
import json
import mmap
import os
import re
import signal
import socket
import struct
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from record_kit import Shop, need, until


def sh(*words):
    done = subprocess.run([str(w) for w in words], capture_output=True, text=True)
    need(done.returncode == 0, f"{words}: {done.stderr}")
    return done.stdout


def enter_namespaces():
    """Runs this script again in a mount and a network namespace of its own."""
    if not os.environ.get("OWN_NAMESPACES"):
        if subprocess.run(["unshare", "-mn", "true"]).returncode:
            print("set-up failed: this needs root, for a mount and network namespace")
            sys.exit(2)
        os.execvpe(
            "unshare",
            ["unshare", "-mn", sys.executable, *sys.argv],
            {**os.environ, "OWN_NAMESPACES": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"])


class Lab(Shop):
    def node(self, name):
        return self.named(name)[0]

    def status(self, node):
        found = json.loads(self.admin(node, "/status") or "{}")
        return {
            **found,
            **next((v for v in found.values() if isinstance(v, dict) and "role" in v), {}),
        }

    def metric(self, node, name):
        return sum(
            map(
                float,
                re.findall(
                    rf"^{name}(?:\{{.*\}})? (\S+)$", self.admin(node, "/metrics") or "", re.M
                ),
            )
        )

    def leader(self, group=0):
        return until(
            lambda: next(
                (n for n in self.group(group) if self.status(n).get("role") == "leader"), None
            ),
            30,
            "a leader",
        )

    def followers(self, group=0):
        leader = self.leader(group)
        return [n for n in self.group(group) if n["name"] != leader["name"]]

    def log(self, node, pattern=""):
        return [
            line
            for line in (self.dir / "logs" / f"{node['name']}.log").read_text().splitlines()
            if re.search(pattern, line)
        ]

    def db(self, node):
        return self.dir / node["data_dir"] / "state/db"

    def bulk(self, request, over, threads=32, depth=16):
        """Pipelines request(thread, n) -> (method, path, subject, body, key) until over(). Returns the count of each status."""
        counts, stop, tokens = [{} for _ in range(threads)], threading.Event(), {}

        def text(method, path, subject, body, key):
            token = tokens.get(subject) or tokens.setdefault(subject, self.token(subject))
            body = json.dumps(body)
            return (
                f"{method} {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nIdempotency-Key: {key}\r\n"
                f"Deadline-Ms: 5000\r\nContent-Length: {len(body)}\r\n\r\n{body}"
            )

        def work(number):
            host, port = self.gateways[0].split(":")
            serial = itertools.count(1)
            while not stop.is_set():
                try:
                    with socket.create_connection(
                        (host, int(port)), timeout=10
                    ) as link, link.makefile("rb") as file:
                        while not stop.is_set():
                            link.sendall(
                                "".join(
                                    text(*request(number, next(serial))) for _ in range(depth)
                                ).encode()
                            )
                            for _ in range(depth):
                                status, length = int(file.readline().split()[1]), 0
                                while field := file.readline().strip().lower():
                                    length = (
                                        int(field[15:])
                                        if field.startswith(b"content-length:")
                                        else length
                                    )
                                file.read(length)
                                counts[number][status] = counts[number].get(status, 0) + 1
                            if status >= 429:
                                time.sleep(0.1)
                except (OSError, IndexError):
                    time.sleep(0.2)

        workers = [threading.Thread(target=work, args=(i,), daemon=True) for i in range(threads)]
        for worker in workers:
            worker.start()
        try:
            until(over, 400, "the bulk load to reach its goal")
        finally:
            stop.set()
        for worker in workers:
            worker.join()
        return {status: sum(c.get(status, 0) for c in counts) for status in set().union(*counts)}


SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
static volatile long long *behind; /* nanoseconds: the monotonic clock, the wall clock, the boot clock */
static int (*gettime)(clockid_t, struct timespec *);
static int (*timedwait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
/* The JVM looks clock_gettime up in libc itself for the boot clock, which LD_PRELOAD alone does not change. */
void *dlsym(void *library, const char *name) {
  static void *(*real)(void *, const char *);
  if (!real) real = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34");
  if (library != RTLD_NEXT && !strcmp(name, "clock_gettime")) return clock_gettime;
  return real(library, name);
}
__attribute__((constructor)) static void begin(void) {
  gettime = dlsym(RTLD_NEXT, "clock_gettime");
  timedwait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  behind = mmap(0, 24, PROT_READ, MAP_SHARED, open(getenv("CLOCK_FILE"), O_RDONLY), 0);
}
static void add(struct timespec *t, long long nanos) {
  long long all = t->tv_sec * 1000000000LL + t->tv_nsec + nanos;
  t->tv_sec = all / 1000000000; t->tv_nsec = all % 1000000000;
}
int clock_gettime(clockid_t id, struct timespec *t) {
  if (!behind) begin();
  int result = gettime(id, t);
  if (id == CLOCK_MONOTONIC) add(t, -behind[0]);
  if (id == CLOCK_REALTIME) add(t, -behind[1]);
  if (id == CLOCK_BOOTTIME) add(t, -behind[2]);
  return result;
}
int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *until) {
  struct timespec t = *until;
  if (!behind) begin();
  add(&t, behind[t.tv_sec > 1000000000]);
  return timedwait(c, m, &t);
}
"""


class OwnClock:
    """The clocks that one node's process reads (LD_PRELOAD). The machine's clocks are not touched. Needs cc."""

    def __init__(self, root, name):
        self.library, self.file = root / "clock.so", root / f"{name}.clock"
        if not self.library.exists():
            (root / "clock.c").write_text(SHIM)
            sh("cc", "-O2", "-shared", "-fPIC", "-o", self.library, root / "clock.c", "-ldl")
        self.file.write_bytes(bytes(24))
        with open(self.file, "r+b") as file:
            self.memory = mmap.mmap(file.fileno(), 24)
        self.prefix = ("env", f"LD_PRELOAD={self.library}", f"CLOCK_FILE={self.file}")

    def restart(self, c, name):
        c.kill(c.named(name))
        c.do("start", name, prefix=self.prefix)
        c.ready(c.named(name))
        need(
            str(self.library) in open(f"/proc/{c.node(name)['pid']}/maps").read(),
            "the node does not have its own clock",
        )

    def lose(self, which, seconds):
        struct.pack_into(
            "q",
            self.memory,
            8 * which,
            struct.unpack_from("q", self.memory, 8 * which)[0] + int(seconds * 1e9),
        )

    def step_wall_back(self, seconds):
        self.lose(1, seconds)

    def suspend(self, c, name, seconds, meanwhile=lambda: None, clock_stops=True):
        """As when Linux is suspended: CLOCK_MONOTONIC leaves the time out. The wall clock and CLOCK_BOOTTIME count it.
        With --vm all three leave it out, as in a virtual machine that is paused without its kernel's knowledge.
        """
        c.signal(c.named(name), signal.SIGSTOP)
        time.sleep(0.05)
        began = time.monotonic()
        meanwhile()
        time.sleep(max(0, began + seconds - time.monotonic()))
        if clock_stops:
            lost = time.monotonic() - began
            for which in range(3 if "--vm" in sys.argv else 1):
                self.lose(which, lost)
        c.signal(c.named(name), signal.SIGCONT)
