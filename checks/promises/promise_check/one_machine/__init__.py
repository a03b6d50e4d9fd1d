"""Runs the load and the fault schedule on 100 validators in one machine's network namespaces."""
