"""Overload, priority, fairness and tickets, on a cluster that is given little CPU."""
