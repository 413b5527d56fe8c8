"""Tokens of an OpenID Connect provider that the audit runs on loopback, and CORS."""

import asyncio
import base64
import hashlib
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from audit.caller import Caller
from audit.cluster import shell
from audit.trials.shop import BUYER, MINT, ORDER, PAY

ISSUER, AUDIENCE, ORIGIN = "https://login.example/", "shop", "https://shop.example"
# The least time between two fetches.
FETCH_GAP_S = 5


def _base64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


class Key:
    def __init__(self, folder: Path, kid: str) -> None:
        self._kid, self._file = kid, folder / f"{kid}.pem"
        shell("openssl", "genrsa", "-out", self._file, "2048")
        modulus = shell("openssl", "rsa", "-in", self._file, "-noout", "-modulus").split("=")[1]
        self.jwk = {"kty": "RSA", "kid": kid, "e": "AQAB", "n": _base64(bytes.fromhex(modulus))}

    def bearer(self, sub: str, **changed: object) -> str:
        claims = {"iss": ISSUER, "aud": AUDIENCE, "sub": sub, "exp": int(time.time()) + 600}
        parts = {"alg": "RS256", "kid": self._kid}, claims | changed
        signed = ".".join(_base64(json.dumps(part).encode()) for part in parts)
        digest = shell("openssl", "dgst", "-sha256", "-hex", "-sign", self._file, stdin=signed)
        return f"Bearer {signed}.{_base64(bytes.fromhex(digest.split()[-1]))}"


class Provider:
    """It fails every fetch while it has no key."""

    def __init__(self, folder: Path) -> None:
        self.first, self.second, self.third = (Key(folder, kid) for kid in "abc")
        self.published: Key | None = self.first
        provider = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                key = provider.published
                self.send_response(200 if key else 500)
                self.end_headers()
                self.wfile.write(json.dumps({"keys": [key.jwk] if key else []}).encode())

            def log_message(self, format: str, *args: object) -> None:
                pass

        self.server = HTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def topology_keys(self) -> str:
        url = f"http://127.0.0.1:{self.server.server_port}/"
        entry = {"issuer": ISSUER, "jwks_url": url, "audience": AUDIENCE, "role": "shopper"}
        return f"issuers: {json.dumps([entry])}\ncors_origins: [{ORIGIN}]\n"


async def tokens(caller: Caller, provider: Provider) -> None:
    sub = "auth0|zoë"
    shopper = "oidc-" + hashlib.sha256(f"{ISSUER}\n{sub}".encode()).hexdigest()[:32]
    top_up = {"shopper": shopper, "amount": 3}
    old = provider.first.bearer(sub)

    async def pay(status: int, text: str, bearer: str) -> None:
        await caller.expect(status, text, BUYER, PAY, ORDER, Authorization=bearer)

    await caller.expect(201, "", MINT, "POST /v1/top-ups", top_up)
    await caller.expect(200, shopper, BUYER, "GET /v1/account", Authorization=old)
    await pay(201, "", old)
    await pay(402, "", provider.first.bearer(sub.upper()))
    await pay(401, "expired_token", provider.first.bearer(sub, exp=1))
    await pay(401, "invalid_token", provider.first.bearer(sub, aud="another"))
    await pay(401, "invalid_token", provider.first.bearer(sub, iss="another"))
    as_operator = provider.first.bearer(MINT, role="operator")
    await caller.expect(403, "", MINT, "POST /v1/top-ups", top_up, Authorization=as_operator)

    provider.published = provider.second
    await asyncio.sleep(FETCH_GAP_S)
    await pay(201, "", provider.second.bearer(sub))
    await pay(401, "invalid_token", old)

    provider.published = None
    await pay(503, "unavailable", provider.third.bearer(sub))
    await pay(201, "", provider.second.bearer(sub, jti="new"))


async def browsers(caller: Caller) -> None:
    for origin, allowed in ((ORIGIN, ORIGIN), ("https://other.example", None)):
        good = caller.request(BUYER, PAY, ORDER, Origin=origin)
        for request in (good, caller.request(BUYER, PAY, ORDER, Origin=origin, Authorization="")):
            answer = await caller.insist(request)
            got = answer.headers.get("access-control-allow-origin")
            caller.note(got == allowed, f"a {answer.status} to {origin}", str(allowed), got)
