"""A whole site on one machine. bench/whole-site runs it."""
