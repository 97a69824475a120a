"""Runs a plant under faults and load, and writes down what happened. It judges nothing."""
