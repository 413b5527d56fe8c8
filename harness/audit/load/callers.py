"""The kinds of caller, and the mixes of them that `--callers` names."""

from dataclasses import dataclass

from audit.record import Manner


@dataclass(frozen=True)
class Callers:
    """Varied ones also speak HTTP/2, cancel requests and follow feeds."""

    varied: bool
    patience_s: float
    shares: dict[Manner, float]
    # Of a request to the generator. When a gateway dies, all who waited there act at once.
    cost: int = 1


CALLERS = {
    "plain": Callers(False, 12, {Manner.STOCK: 25, Manner.POLITE: 75}),
    "varied": Callers(True, 12, {Manner.STOCK: 25, Manner.POLITE: 75}),
    "library": Callers(True, 30, {Manner.POLITE: 100}),
    "patient": Callers(True, 30, {Manner.PATIENT: 100}, cost=2),
    "mixed": Callers(
        True,
        30,
        {
            Manner.POLITE: 25,
            Manner.ROAMING: 15,
            Manner.PATIENT: 15,
            Manner.STOCK: 10,
            Manner.OBEDIENT: 15,
            Manner.WAITING: 15,
            Manner.LEAVING: 5,
        },
        cost=2,
    ),
}
