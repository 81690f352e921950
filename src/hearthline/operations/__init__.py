"""Operator and auditor jobs: init, export, verify, plan, backup."""
