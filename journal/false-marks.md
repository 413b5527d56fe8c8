# False retry marks, and strangers who ask for room

## The problem

A retry mark gains its sender nothing, since first attempts go first. But a book [subtracts the retries that nobody remembers](return-account.md), so new keys marked `Attempt: 2` could shut it for everybody.
And the question for room needs no token, so whoever asked most often got the places.

## False marks

| Option | One liar | 2,000 liars |
|---|---|---|
| Believe every mark | Shuts the book | Shuts the book |
| Believe each caller four times a second | No harm | Shuts the book |
| **That, and only for two minutes after a start or a silence** | No harm | No harm at other times: 99% of a stall's checkouts finish |

Two minutes is as far as a book reaches. Within them, many tokens cannot be told from the many callers whom a gateway has really forgotten, and we keep the bound in preference to the tickets.

## Room

Places a second that devices got, of 340, beside one address that asks 20,000 times a second (`VacanciesTest`):

| Devices ask | First come, first served | Devices may borrow 8 places for each that an insistent address takes |
|--:|--:|--:|
| 100/s | 2 | 100 |
| 1,000/s | 16 | 297 |

A fixed limit for each address would starve the callers behind a carrier's NAT or a TCP balancer. With loans they still get all that others leave.

Overbooking by the share of places that go unclaimed needs no address, and was not built. A stranger could then raise the overbooking in calm times, and the next real return would pass the bound.
So a stranger with many addresses, or behind the same balancer as everybody else, can still take the places.
