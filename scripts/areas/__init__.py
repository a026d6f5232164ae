"""The parts of scripts/check-areas."""
