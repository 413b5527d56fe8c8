"""The callers: what they want, how they retry, and what they write down."""
