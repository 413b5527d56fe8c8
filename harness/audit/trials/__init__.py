"""Promises that are tried one at a time, on a quiet cluster of their own."""
