"""The parts of `run`: reading declarations, scheduling, and executing and measuring one case."""
