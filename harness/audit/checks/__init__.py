"""Judges a record. Nothing here talks to the cluster."""
