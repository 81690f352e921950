"""Discrete-event simulation of the real state machine, with modelled validators and storage."""
