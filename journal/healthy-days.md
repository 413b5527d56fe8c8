# Healthy days

## The problem

Every landing was tested against faults, and none against ordinary traffic. So rules that guess at cuts came to refuse sales on a healthy cluster, and nothing failed.

## The generator

A seed draws a `Day` of 150 s at 1 to 12 gateways. Its shoppers have lulls, gaps, spikes, sales, growing bursts and ramps. Some date their requests truly, some over slow links. Others have wrong clocks, old keys or no date.
Half of the days have polls on a timer, and half an import. The edges, limits and our client's logic are real. The backend could carry twice the peak, and gateways take no CPU time and get no pings.
A failing day is printed with only the streams that it needs.

A day fails if it loses a truly dated checkout, or if those pass 1.2x behind the gateways. We first held all traffic to the bound, and 22 of 40 days failed, by up to 4.9x.
In those that we read, undated requests had waited under a false ceiling and left when their traffic fell or stopped. No call is multiplied, but the promise is broken as it is measured. So that figure is printed, and not required.

## What it found in seeds 1 to 60

Two days lost dated checkouts. A request that its date proved new shared one line with undated ones, and booked retries went ahead of them all.

| Option | Result |
|---|---|
| A line of their own, served first | None lost. But the undated starved and were refused late, which broke `recovery` in five tests of partial cuts. |
| One line; retries give way once it is overlong | Both days still lost, since requests of 2 s could not outlast the line. |
| **The same, and one that cannot outlast the line goes to its front** | None lost. |

Seeds 31 and 48 still pass the bound, at 1.203x and 1.38x. In 48 a request with a wrong clock begins a queue, which true dates then join, and it leaves at once in the next gap. CI plays seeds 1 to 30.

## Seeds that nobody had used

Each ran once, on the admission of 9894cb13. **The goal was no loss and no broken promise, and it is missed.**

| | Seeds | Result |
|---|---|---|
| 300 days | 710001 to 710300 | Three lost truly dated checkouts: 2, 22 and 114. In six the dated passed the bound, by up to 1.56x. In 96 all traffic together did, by up to 7.2x. |
| 100 storms, all dated | 720001 to 720100 | 720002 reached 1.216x behind the gateways. In 720031, 3.9% of the refusals were slow. ac919aaf does the same in both. |
| 100 storms, half dated | 720101 to 720200 | No promise broke. |
| 100 storms, undated | 720201 to 720300 | No promise broke. |

The three days are 710116, 710123 and 710194. Each has light payments, of under 120 a second, and fails differently or not at all without its polls on a timer. So another flow's rhythm can still put a ceiling on payments.
Each also has some callers whose dates are not fresh.
Once [a fall was timed by the smoothed rate](dated-requests.md#the-rhythm-of-other-flows), they lost 2, 24 and none. [Now](feeds-beside-a-sale.md) none does.
