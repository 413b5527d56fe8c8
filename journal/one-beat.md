# One beat for a crowded machine

## The problem

On `tallowpay`'s 250 nodes, twice the load took 15% more CPU. Each tier waited for a timer of its own, and each of 40 gateways wrote to each of ten lanes 125 times a second: 50,000 messages each way, with 1.6 calls in each.

## The choice

- **Gateways turn together,** once in a beat, by the machine's clock. Their calls pass pricing and the ledgers as one wave.
- **A shard's leader reads nothing until the wave has arrived,** and makes one round of it. The answers are back before the next beat.
- **A gateway keeps to one lane,** and the ledgers sort by shard. That is 40 and 100 messages a beat, where the gateways' sorting took 400 and 10.
- **One follower is fed only with the heartbeats,** while no round is late.
