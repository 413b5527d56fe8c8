"""What HTTP/1.1 and HTTP/2 have in common: tokens, requests, and reaching a gateway."""

import asyncio
import asyncio.sslproto
import base64
import hmac
import json
import ssl
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar
from urllib.parse import urlsplit

from audit.cluster import Node
from audit.record import Attempt, Clock

# How long past its deadline a caller listens for an answer.
GRACE_S = 0.25
CONNECT_LIMIT_S = 0.5
UNRECORDED_HEADERS = ("date", "content-length")

# Its default, 256 KiB for each connection, costs more to touch than a handshake does.
setattr(asyncio.sslproto.SSLProtocol, "max_size", 16 * 1024)

_Protocol = TypeVar("_Protocol", bound=asyncio.Protocol)


def token(key: bytes, subject: str, lifetime_s: int = 3600) -> str:
    def encode(data: bytes) -> bytes:
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    claims = json.dumps({"sub": subject, "exp": int(time.time()) + lifetime_s}).encode()
    signed = encode(b'{"alg":"HS256","typ":"JWT"}') + b"." + encode(claims)
    return (signed + b"." + encode(hmac.digest(key, signed, "sha256"))).decode()


@dataclass
class Request:
    method: str
    path: str
    headers: dict[str, str]
    body: bytes
    # If set, the caller hangs up or cancels the stream this long after sending.
    abandon_s: float | None = None
    connect_s: float = CONNECT_LIMIT_S

    def listen_s(self, attempt: Attempt) -> float:
        return attempt.deadline_s + GRACE_S if self.abandon_s is None else self.abandon_s


class Gateway(ABC):
    def __init__(self, node: Node, clock: Clock) -> None:
        self.name = node.name
        self.url = urlsplit(node.url)
        self._clock = clock
        self._tls: dict[str, ssl.SSLContext] = {}
        for alpn in ("h2", "http/1.1") if self.url.scheme == "https" else ():
            self._tls[alpn] = ssl.create_default_context(cafile=node.authority)
            self._tls[alpn].set_alpn_protocols([alpn])

    @abstractmethod
    async def send(self, request: Request, attempt: Attempt) -> bool:
        """Fills in the attempt. False if there was no connection, which is no attempt."""

    async def open(
        self, protocol: Callable[[], _Protocol], alpn: str, limit_s: float
    ) -> _Protocol | None:
        connecting = asyncio.get_running_loop().create_connection(
            protocol, self.url.hostname or "", self.url.port or 0, ssl=self._tls.get(alpn)
        )
        try:
            async with asyncio.timeout(limit_s):
                transport, connection = await connecting
        except ssl.SSLCertVerificationError:
            raise
        except OSError:
            return None
        return None if transport.is_closing() else connection
