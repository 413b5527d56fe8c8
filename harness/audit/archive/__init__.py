"""Millions of keys, sent again and again while the store is harmed."""
