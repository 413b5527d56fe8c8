# Simulated cases that pass the bound

**Found by** the gateways' simulation ([slack](slack.md#what-is-still-open)).

**How it showed.** More than 1.2 times the organic calls, at the gateways or behind them.

**Cause.** A gateway with little traffic sees no silence or delay. The end of a delay is watched for only for 20 s. A hold sees at most 8 gateways. For three
faults it is not known.

**Still open.** No fix was tried with this test.

**Test.** [The script](../harness/finds/load-K19-simulated-amplification/run) runs `OpenAmplificationTest`, whose six cases are expected to fail, and fail the
build once they hold. The last three come from 1,111 random storms on 2 and 12 gateways, of which 29 broke the bound. **The breaks on real processes have no
test of their own:** 1.32x at capacity, and 1.201x on `thousand`.

**Runs.** The worst windows are 1.329 for a delay in light traffic, 5.058 for a held link at 30 calls a second for each gateway, 1.313 for a delay of 25 s,
1.291 when 8 of 12 gateways freeze in a stall, 1.216 for that stall alone, and 1.206 for a crash after a brownout. Without the faults each is 1.000. The first
control only left out each case's last fault, and failed: that is how the last two were found. So one fault can be enough, and no case that needs three is kept.
