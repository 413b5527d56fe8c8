"""Rounds in which the cluster changes its shape: `apply`, `replace`, and replicas voted out."""
