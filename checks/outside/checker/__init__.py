"""Judges a record against the promises. It reads nothing but the record."""
