# Goodput past the limit

Past its limit, a gateway read every request only to refuse most, and held so many calls in flight that its collector slowed it.
It now refuses the excess by a glance at the headers, and holds fewer calls while it refuses.
