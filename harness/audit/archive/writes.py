"""Each write follows from its number, so that it can be sent again without being stored."""

from enum import Enum
from typing import NamedTuple

MERCHANTS = 16
OPENING_CREDIT = 100_000_000
# Some shoppers settle tens of thousands of keys, some about a hundred, and most a few.
_CIRCLES = (("hot", 13), ("warm", 3001), ("cold", 100_003))
_LONGEST_KEY = 255


class Kind(Enum):
    CHECKOUT = "checkout"
    DECLINE = "decline"
    CLOSE = "close"
    PRICE = "price"


_MIX = [Kind.CHECKOUT] * 13 + [Kind.DECLINE, Kind.DECLINE, Kind.CLOSE, Kind.PRICE]


class Ask(NamedTuple):
    caller: str
    method: str
    path: str
    key: str
    body: str
    status: int


class Writes:
    """Those of one clerk. Other clerks use the same keys, for other callers."""

    def __init__(self, clerk: str) -> None:
        self._clerk = clerk

    def kind(self, number: int) -> Kind:
        return _MIX[number % len(_MIX)]

    def shopper(self, number: int) -> str:
        circle, size = _CIRCLES[number % len(_CIRCLES)]
        return f"shopper:{self._clerk}{circle}{number % size}"

    def merchant(self, number: int) -> str:
        return f"merchant:{self._clerk}m{number % MERCHANTS}"

    def opening(self, number: int) -> Ask:
        return Ask(self.merchant(number), "PUT", "/v1/products/a", "opening", '{"price":1}', 200)

    def deciding(self, number: int) -> Ask:
        kind, key = self.kind(number), _key(number)
        if kind == Kind.CLOSE:
            return Ask(self.shopper(number), "POST", f"/v1/keys/{key}/close", key, "", 200)
        if kind == Kind.PRICE:
            price = f'{{"price":{number + 1}}}'
            return Ask(self.merchant(number), "PUT", "/v1/products/b", key, price, 200)
        return self._checkout(number, 2, 409) if kind == Kind.DECLINE else self._checkout(number)

    def rival(self, number: int) -> Ask:
        """Another request under the same key, which would take effect if the key were forgotten."""
        kind = self.kind(number)
        if kind == Kind.PRICE:
            return self.deciding(number)._replace(path="/v1/products/c", status=422)
        return self._checkout(number, 3, 410 if kind == Kind.CLOSE else 422, quantity=3)

    def _checkout(self, number: int, total: int = 1, status: int = 201, quantity: int = 1) -> Ask:
        seller = self.merchant(number).removeprefix("merchant:")
        items = f'[{{"sku":"a","quantity":{quantity}}}]'
        body = f'{{"merchant":"{seller}","items":{items},"expected_total":{total}}}'
        return Ask(self.shopper(number), "POST", "/v1/checkouts", _key(number), body, status)


def _key(number: int) -> str:
    """Many keys are the beginning of another, and some differ only after their 240th byte."""
    return str(number).rjust(_LONGEST_KEY, "k") if number % 101 == 0 else str(number)
