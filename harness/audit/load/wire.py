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
from enum import Enum, auto
from typing import Generic, TypeVar
from urllib.parse import urlsplit

from audit.cluster import Node
from audit.record import Attempt, Clock

# How long past its deadline a caller listens for an answer.
GRACE_S = 0.25
CONNECT_LIMIT_S = 0.5
# These three are from docs/client.md.
PATIENT_CONNECT_LIMIT_S = 1.5
SLOW_CONNECTION_S = 0.95
SLOW_BREAK_S = 0.2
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


class Miss(Enum):
    """Why a request was not sent, which is no attempt."""

    REFUSED = auto()
    WAITED = auto()
    TIMED_OUT = auto()


@dataclass
class Dial(Generic[_Protocol]):
    """A connection that was slow to come has a miss too."""

    connection: _Protocol | None
    miss: Miss | None


@dataclass
class Request:
    method: str
    path: str
    headers: dict[str, str]
    body: bytes
    # If set, the caller hangs up or cancels the stream this long after sending.
    abandon_s: float | None = None
    connect_s: float = CONNECT_LIMIT_S
    # If set, it is not sent on a connection that had to wait.
    wary: bool = False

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
    async def send(self, request: Request, attempt: Attempt) -> Miss | None:
        """Fills in the attempt, unless there is a miss."""

    async def dial(
        self, protocol: Callable[[], _Protocol], alpn: str, limit_s: float
    ) -> Dial[_Protocol]:
        began = self._clock.now()
        connecting = asyncio.get_running_loop().create_connection(
            protocol, self.url.hostname or "", self.url.port or 0, ssl=self._tls.get(alpn)
        )
        try:
            async with asyncio.timeout(limit_s):
                transport, connection = await connecting
            if transport.is_closing():
                raise ConnectionResetError
        except ssl.SSLCertVerificationError:
            raise
        except TimeoutError:
            return Dial(None, Miss.TIMED_OUT)
        except ConnectionRefusedError:
            return Dial(None, Miss.REFUSED)
        except OSError:
            broken_off = self._tls and self._clock.now() - began > SLOW_BREAK_S
            return Dial(None, Miss.WAITED if broken_off else Miss.REFUSED)
        slow = self._clock.now() - began > SLOW_CONNECTION_S
        return Dial(connection, Miss.WAITED if slow else None)
