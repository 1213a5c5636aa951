"""Holds real clusters to docs/guarantees.md, knowing only what their users can see."""
