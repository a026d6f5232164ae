"""The parts of `scripts/check-trains`. They know the product only by its commands and its manual."""
