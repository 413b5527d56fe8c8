"""A load that makes the log grow quickly and leaves the state as it is: the same long checkouts again and again."""
import contextlib
import json
import threading
import time
from shop import answer, dial

MERCHANT = "m" * 120


def _send(c, number, stop):
    body = json.dumps(
        {"merchant": MERCHANT, "items": [{"sku": "a", "quantity": 1}], "expected_total": 1}
    )
    batch = "".join(
        f"POST /v1/checkouts HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.token(f'shopper:{number}-{i}' + 's' * 118)}\r\n"
        f"Idempotency-Key: {'k' * 255}\r\nX-Request-Id: {'r' * 128}\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        for i in range(32)
    ).encode()
    while not stop.is_set():
        try:
            with dial(c.gateways[0]) as link, link.makefile("rb") as file:
                while not stop.is_set():
                    link.sendall(batch)
                    if [answer(file)[0] for _ in range(32)].count(201) == 0:
                        time.sleep(0.5)
        except OSError:
            time.sleep(0.5)


@contextlib.contextmanager
def bulk_writes(c):
    c.settle("PUT", "/v1/products/a", "merchant:" + MERCHANT, {"price": 1}, "price")
    stop = threading.Event()
    for number in range(96):
        threading.Thread(target=_send, args=(c, number, stop), daemon=True).start()
    try:
        yield
    finally:
        stop.set()
        time.sleep(1)
