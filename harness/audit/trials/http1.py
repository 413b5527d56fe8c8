"""HTTP/1.1 as stock tools and careless callers send it."""

import asyncio
import json
import re
from contextlib import suppress

from audit.caller import Caller
from audit.load.http1 import encode
from audit.trials.shop import BUYER, ORDER, PAY, expect_unused

SLOW_SENDER_LIMIT_S = 10
_CURL_STYLES = {
    "chunked": ("1.1", "-H", "Transfer-Encoding: chunked"),
    "continue": ("1.1", "-H", "Expect: 100-continue"),
    "upgrade": ("2", "--http2"),
    "prior-knowledge": ("2", "--http2-prior-knowledge"),
}


class Socket:
    """A connection to the caller's gateway, for bytes that no client would send so."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self.writer = reader, writer

    @staticmethod
    async def to(caller: Caller) -> "Socket":
        url = caller.gateway.url
        return Socket(*await asyncio.open_connection(url.hostname, url.port))

    async def until_closed(self, limit_s: float) -> str:
        received = b""
        with suppress(OSError):
            async with asyncio.timeout(limit_s):
                while data := await self._reader.read(65_536):
                    received += data
        self.writer.close()
        return received.decode()


async def curl(caller: Caller) -> None:
    for style, (version, *flags) in _CURL_STYLES.items():
        request = caller.request(BUYER, PAY, ORDER)
        flags += [f"-H{name}: {value}" for name, value in request.headers.items()]
        flags += ["--silent", "--noproxy", "*", "--retry", "3", "--max-time", "5"]
        flags += ["--write-out", " %{http_code} %{http_version}", "-d", json.dumps(ORDER)]
        url = caller.gateway.url.geturl() + request.path
        process = await asyncio.create_subprocess_exec(
            "curl", *flags, url, stdout=asyncio.subprocess.PIPE
        )
        output = (await process.communicate())[0].decode()
        held = '"order_id"' in output and output.endswith(f" 201 {version}")
        caller.note(held, f"curl, {style}", f"201 over HTTP/{version}", output)


async def pipelining(caller: Caller) -> None:
    """More than are read at once. Each must be answered, in order."""
    names = [f"pipelined-{index}" for index in range(150)]
    requests = [
        caller.request(BUYER, PAY, ORDER, X_Request_Id=name, Deadline_Ms="30000") for name in names
    ]
    requests[-1].headers["Connection"] = "close"
    socket = await Socket.to(caller)
    socket.writer.write(b"".join(map(encode, requests)))
    answered = re.findall(r"(?im)^x-request-id: (\S+)", await socket.until_closed(30))
    caller.note(answered == names, "150 pipelined checkouts", "answers in order", answered[-5:])


async def byte_by_byte(caller: Caller) -> None:
    socket = await Socket.to(caller)
    for byte in encode(caller.request(BUYER, PAY, ORDER, Connection="close", Deadline_Ms="9000")):
        socket.writer.write(bytes([byte]))
        await asyncio.sleep(0.001)
    answer = await socket.until_closed(10)
    caller.note(answer.startswith("HTTP/1.1 201"), "a checkout, byte by byte", "201", answer)


async def unfinished(caller: Caller) -> None:
    """What has been sent of each body is a whole order, yet neither may be paid."""
    sockets = {key: await Socket.to(caller) for key in ("hung-up", "too-slow")}
    for key, socket in sockets.items():
        request = caller.request(BUYER, PAY, json.dumps(ORDER) + " ", Idempotency_Key=key)
        socket.writer.write(encode(request)[:-1])
    sockets["hung-up"].writer.close()
    answer = await sockets["too-slow"].until_closed(SLOW_SENDER_LIMIT_S + 5)
    held = answer.startswith("HTTP/1.1 408") and "too_slow" in answer
    caller.note(held, "a body that never ends", "408 too_slow", answer)
    for key in sockets:
        await expect_unused(caller, key)
