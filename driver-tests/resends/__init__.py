"""Runs real drivers through a proxy that delays, loses and restamps their writes."""
