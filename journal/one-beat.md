# One beat for a crowded machine
