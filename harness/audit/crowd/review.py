"""Holds what the crowds got against the documented limits."""

from audit.caller import Probe
from audit.checks.amplification import LIMIT
from audit.crowd.flood import PAYMENTS, Count, Span, Stream
from audit.crowd.tickets import HONEST

# Of requests that are not to suffer from the others.
LEAST_SPARED = 0.99
# A walk-in has one chance in twelve. This leaves room for the luck of a few dozen.
MOST_CHEATS_ADMITTED = 0.3
LEAST_CHEATS = 30
LEAST_OF_BEST = 0.6
# The documented latency is that of ten minutes: an onset, and then seconds like the later ones.
ONSET_S, DOCUMENTED_S = 2, 600


def _extended(span: Span, what: Count) -> float:
    later = span.after(ONSET_S)
    return span[what] - later[what] + later[what] * (DOCUMENTED_S - ONSET_S) / len(later.seconds)


class Review:
    def __init__(self) -> None:
        self.probes: list[Probe] = []

    def overload(self, crush: Span, calm: Span, capacity_per_s: float, green: bool) -> None:
        goodput = crush[Count.GOOD] / len(crush.seconds) / capacity_per_s
        self._least("overload", f"goodput, of {capacity_per_s:,.0f}/s", goodput, 0.9, crush)
        slow = _extended(crush, Count.SLOW_GOOD) / max(1, _extended(crush, Count.GOOD))
        self._most("overload", "good answers over 100 ms", slow, 0.01, crush)
        slow = crush.share(Count.SLOW_REFUSED, Count.REFUSED)
        self._most("overload", "refusals over 100 ms", slow, 0.01, crush)
        lost = 1 - crush.share(Count.GOOD) - crush.share(Count.REFUSED)
        self._most("overload", "timeouts", lost, 0.01, crush)
        self._least("overload", "good 1 s after", calm.after(1).share(Count.GOOD), 0.9, calm)
        self.probes.append(Probe("overload", "/livez and /readyz", "200", "another", green))

    def search(self, before_per_s: float, after_per_s: float, best_per_s: float) -> None:
        """A search that a hiccup ended early would make the goodput's limit too easy."""
        sound = min(before_per_s, after_per_s) >= LEAST_OF_BEST * best_per_s
        limit = f"at least {LEAST_OF_BEST * best_per_s:,.0f}/s"
        got = f"capacity {before_per_s:,.0f}/s before and {after_per_s:,.0f}/s after"
        self.probes.append(Probe("overload", "the searches", limit, got, sound, got, starved=True))

    def books(self, whole: Span, takings: int) -> None:
        """Every checkout is for 1."""
        paid = whole.of(*PAYMENTS)
        least, most = paid[Count.GOOD], paid[Count.SENT] - paid[Count.REFUSED]
        right = least <= takings <= most
        figure = f"{takings:,} paid, {least:,} applied, {paid[Count.REFUSED]:,} refused"
        self.probes.append(Probe("takings", "takings", f"{least} to {most}", figure, right, figure))
        wrong = whole[Count.WRONG]
        self.probes.append(Probe("takings", "wrong or without a hint", "0", str(wrong), not wrong))

    def priority(self, span: Span) -> None:
        good = span.of(Stream.CHECKOUT).share(Count.GOOD)
        self._least("priority", "checkouts", good, LEAST_SPARED, span)
        for stream in (Stream.CART, Stream.QUOTE, Stream.ACCOUNT):
            flow = span.of(stream)
            fed = all(second[Count.GOOD] for second in flow.each_second())
            figure = f"{stream.name.lower()} {flow.share(Count.GOOD):.1%}"
            self.probes.append(Probe("priority", figure, "some in each second", "0", fed, figure))

    def fairness(self, hogs: dict[Stream, Span], booked: float, liar: Span) -> None:
        self._least("fairness", "booked beside a liar", booked, 0.9, liar)
        for hog, span in hogs.items():
            what = f"beside a {hog.name.lower().replace('_', ' ')}"
            good = span.of(Stream.CHECKOUT).share(Count.GOOD)
            self._least("fairness", what, good, LEAST_SPARED, span)

    def tickets(self, span: Span, admitted: dict[str, list[bool]]) -> None:
        first = span.of(Stream.CHECKOUT)
        self._least("tickets", "first attempts", first.share(Count.GOOD), LEAST_SPARED, span)
        passed = span[Count.GOOD] / first[Count.SENT]
        self._most("tickets", "passed on", passed, LIMIT, span)
        enough = {use: tries for use, tries in admitted.items() if len(tries) >= LEAST_CHEATS}
        self.probes.append(
            Probe("tickets", "tickets", "some", "too few", enough.keys() >= {*HONEST})
        )
        for use, tries in sorted(enough.items()):
            if use in HONEST:
                self._least("tickets", use, sum(tries) / len(tries), 0.9, span)
            else:
                self._most("tickets", use, sum(tries) / len(tries), MOST_CHEATS_ADMITTED, span)

    def _least(self, topic: str, what: str, share: float, least: float, span: Span) -> None:
        self._note(topic, what, f"at least {least:.0%}", share, share >= least, span)

    def _most(self, topic: str, what: str, share: float, most: float, span: Span) -> None:
        self._note(topic, what, f"at most {most:.0%}", share, share <= most, span)

    def _note(self, topic: str, what: str, limit: str, got: float, held: bool, span: Span) -> None:
        starved = span.share(Count.LATE) > 0.01
        figure = f"{what} {got:.1%}"
        self.probes.append(Probe(topic, what, limit, f"{got:.2%}", held, figure, starved))
