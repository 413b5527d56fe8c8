# Feeds beside a sale

## The problem

On a healthy cluster, 1,845 of a sale's 4,500 checkouts got 429 beside 5,000 sellers' long polls. That was after [two fixes](dated-requests.md#the-rhythm-of-other-flows), and the next run refused none.
`Marketplace` simulates that day, with captures that follow the sellers' reads. It refused none either, until all callers were made to stop for up to 0.5 s every five seconds, as on a busy machine. Then three seeds of 24 refused over 1,600.

## The cause

1. The polls' usual rate outlives their wave, and a hiccup freezes it below the next wave's rate.
2. That wave builds a queue, in which the busy sellers' polls wait too. So their captures stop, and payments go from 100 to 50 a second.
3. Payments so light show no fall by themselves. But all traffic had fallen by two thirds, and payments by one third, so they counted as cut off: 1,400 were "missing" when the sale began.

In [day 710123](healthy-days.md), polls that had stopped long before made a silence of every gap between light payments. In both, the usual rate of reads that stop by choice was evidence against payments.

## Options

All in simulation. Without the idle polls, the hiccups alone cost up to 673.

| Switch | Rule | Worst of 24 seeds | Outcome |
|---|---|--:|---|
| None | | 1,759 | |
| `a` | Reads that have been missing for 2 s do not count when a gap is judged | 1,733 with an earlier, wider form | **Kept.** It cures 710123. For all reads that have fallen, it took one storm to 1.203x. |
| `c` | A silence counts 0.6 s longer only after a rest without arrivals, and not after one that another flow showed | 1,374 | **Kept** |
| `d` | The usual rate of a flow that rests follows it at once | 1,385 | Made most seeds worse |
| `e` | Missing requests are counted by the rate of the last 2 s | 1,635 | More state, and no gain |
| `g` | A flow that keeps a third goes on | 527 | A lone flow at half its rate excused itself, and a slow link reached 1.9x. With that mended, and with `a`, it was 1,218. |
| `w` | A fall concerns writers only if they show one by themselves, or fell by two thirds within a second of it | 752 | **Kept** |
| `acw` | | 589 | Cures 710116 too |

On 32 seeds that had not been used, the worst went from 2,027 to 490, and the mean from 752 to 214. On 40 other healthy days, 29,092 payments of any kind were lost where 37,168 had been; we had seen those figures when we chose.
[The switches](../experiments/feeds-beside-a-sale/switches.patch) apply to 309f02a3, and take their letters from `-Dv`.

**Real processes have not confirmed it.** With the same hiccups on very busy cores, three pairs of runs refused 0, 326 and 145 before, and 488, 202 and 78 after. None showed the large failure, and five more pairs were too starved to count.

We first blamed the first second of each fall, in which every flow counts as silent. It starts ceilings, but those end within two seconds.

## The price, and what is left

Under 400 undated writes a second get no ceiling from a partial cut that begins while reads are already down, or that leaves over a third of them. They would get none alone either.
Hiccups still add up to a long silence, and so cost a sale a few hundred checkouts with or without polls. Dates avoid that.
