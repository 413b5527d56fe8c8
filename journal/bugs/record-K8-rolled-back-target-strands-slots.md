# A growth's target that goes back strands its slots

**Found by** the design of growth, which named it as a limit.

**How it showed.** All three data folders of a new group went back to before its move. It reported lost history, and `accept-loss` ended that, but 6 of 12 keys from before the growth got 429 from then on.
`up` waited three minutes and failed, and the loss could not be booked, since the groups' checkpoints do not fit together. No answer was wrong.

**Cause.** The source has given the slots away, the target has never had them, and only a grant opens a slot.

**Fix.** `accept-loss` finds the slots that no group has open (`StrandedSlots`), and carries each one's old copy from its last holder to the target (`OldCopy`). The source only reads, and the target takes ordinary shipments.

After two growths a slot may have passed through several groups, and the wrong copy would open paid keys. That seemed to need a record of grants, and so a new format. It does not: slots only move upwards, and only a holder has data of one.
So the groups are asked from the highest down, and each grants the slots for which it finds any data. The founder grants the rest. Opening the slots empty was rejected, since it throws away data that still exists.

Two more faults showed on the way:

- `up` never named the loss, because its look-up could not reach the group. It now asks the group's leader.
- With two commands at once, one source's opening could discard what another source's copy had brought, and that copy would still grant. Such an opening now ends the other copy.

**Test.** `StrandedSlotsTest`, with two growths, and `OldCopyTest`. The script showed the bug before.

**Cost.** One new read, `ShipAgain`, which 0.4.0 lacks; nothing stored changes. Each group below the target may have its whole journal read once.

**Later.** A second group that went back into the middle of its own import [gave its part of a copy for the whole](record-reopened-slots-come-from-half-a-copy.md).
