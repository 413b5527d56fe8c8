"""Open-loop HTTP/1.1 load on a record_kit cluster, and readings of the calls that the inner tiers receive."""
import asyncio
import bisect
import gc
import json
import re
import resource
import signal
import time
from urllib.parse import urlsplit
from probe import PRICE
from record_kit import need


class Load:
    def __init__(self, c, merchants=97):
        limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        need(limit >= 16000, "needs 16,000 open files")
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
        gc.disable()
        for i in range(merchants):
            c.price(f"m{i}")
        self.c, self.merchants, self.pools, self.turn = c, merchants, {}, 0
        self.tokens = [c.token(f"shopper:s{i}") for i in range(2000)]
        self.organic, self.samples, self.tasks = [], {}, []
        self.began = time.monotonic()

    def clock(self):
        return time.monotonic() - self.began

    async def exchange(self, address, request):
        pool = self.pools.setdefault(address, [])
        try:
            reader, writer = link = (
                pool.pop() if pool else await asyncio.open_connection(*address.split(":"))
            )
            writer.write(request.encode())
            head = (await reader.readuntil(b"\r\n\r\n")).decode()
            headers = dict(
                line.lower().split(": ", 1)
                if not line.lower().startswith("retry-ticket")
                else ("retry-ticket", line.split(": ", 1)[1])
                for line in head.split("\r\n")[1:-2]
            )
            body = await reader.readexactly(int(headers["content-length"]))
        except (OSError, EOFError):
            return 0, {}, b""
        pool.append(link)
        return int(head[9:12]), headers, body

    def post(self, i, path, body="", headers=()):
        """One attempt by shopper i, at the next gateway."""
        self.turn += 1
        fields = "".join(f"{name}: {value}\r\n" for name, value in dict(headers).items())
        return self.exchange(
            self.c.gateways[self.turn % len(self.c.gateways)],
            f"POST {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {self.tokens[i % 2000]}\r\n{fields}"
            f"Content-Length: {len(body)}\r\n\r\n{body}",
        )

    def checkout(self, i, headers=()):
        body = json.dumps(
            {
                "merchant": f"m{i % self.merchants}",
                "items": [{"sku": "a", "quantity": 1}],
                "expected_total": PRICE,
            }
        )
        return self.post(i, "/v1/checkouts", body, {"Idempotency-Key": f"k{i}", **dict(headers)})

    def close(self, i, headers=()):
        return self.post(i, f"/v1/keys/k{i}/close", "", headers)

    async def watch(self, node, pattern):
        series = self.samples[node["name"]] = []
        while True:
            asked = self.clock()
            status, _, text = await self.exchange(
                urlsplit(node["admin_url"]).netloc, "GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n"
            )
            if status == 200:
                series.append((asked, self.clock(), sum(map(float, re.findall(pattern, text)))))
            await asyncio.sleep(0.04)

    async def freeze(self, tier, at, seconds):
        await asyncio.sleep(at - self.clock())
        self.c.signal(self.c.nodes(tier), signal.SIGSTOP)
        await asyncio.sleep(seconds)
        self.c.signal(self.c.nodes(tier), signal.SIGCONT)

    def spawn(self, job):
        self.tasks.append(asyncio.create_task(job))

    async def drive(self, rate, shopper, over):
        due, i = 0, 0
        while not over():
            due = max(due, self.clock() - 0.05)  # no burst to make up for lateness
            while due < self.clock():
                self.spawn(shopper(i := i + 1))
                due += 1 / (rate * min(1, 0.1 + due / 5))
            await asyncio.sleep(0.002)
        for task in self.tasks:
            task.cancel()

    def peak(self, name, rate, start, end):
        """The worst 1 s window. Each runs from before one reading to after another, and its base is at least the steady rate."""
        series, worst = [s for s in self.samples[name] if start <= s[0] and s[1] <= end], (0, start)
        for i, (asked, _, before) in enumerate(series):
            if later := next((s for s in series[i:] if s[1] - asked >= 1), None):
                base = max(
                    rate * (later[1] - asked),
                    bisect.bisect(self.organic, later[1]) - bisect.bisect(self.organic, asked),
                )
                worst = max(worst, ((later[2] - before) / base, asked))
        return worst
