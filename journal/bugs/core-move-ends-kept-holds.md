# A move ended the holds that a wait for the archive had kept

**Found by** a model-run outside test of 0.6.0.

**How it showed.** Twenty holds fell due while a start waited for the archive, and were kept. A group was added, and the eleven whose merchants moved expired at once.

**Cause.** The grace for all holds was only in the group's record, and a move ships rows. So was the fence for all reservations that `accept-loss` sets, which was found by reading.

**Fix.** `Bindings` puts both, with the bars, into the shipment that grants slots, from format 8. The target keeps the grace for those slots alone, so its own holds gain nothing, and passes it on if they move again. A group's removal is a move too.

**Tests.** `MovedBindingsTest`. The outside script then captured all twenty.

**What lost.** A row for each slot would have moved by itself, but every checkout with a reservation would have had to read it.
