# Loosened tests and promises, and what became of them

A model-written review of the changes from `18f93c1f` to `4187ddea` listed 16 promises (P1 to P16) and 16 tests (Q1 to Q16) that had been
loosened, or that had failed and become known issues. This page says what was done about each.

## Modbus

## Trains and commands

## Plans and changes

## Recovery

## History and events

## Links and CI

