# Resuming what a release wrote

## Problem

A run keeps its wired images, and [never plans again](resuming.md), so the planner is free to change. The
types are not. Images, snapshots and log entries are stored without field names, and a field that is added or
moved makes a run unreadable, or worse, readable as something else. Only the store had a test against that.

## Options

| Option | Verdict |
|---|---|
| A hash of sample bytes, as the store has | It says that bytes changed. It does not say that today's engine still runs yesterday's windows and cell sizes. |
| Build the release in the test | It takes minutes, and needs the history. |
| Commit what the release's binary wrote | Chosen. Two runs and two deployments, with and without shadows, each ended by a kill, are 27 MiB and pack to 235 KiB. |

The tests compare with what a client of the release had seen, resume, restart a controller and verify.

## Two versions at once

A seal covered the run and the cell, and not what the bytes mean. In a deployment that is upgraded host by
host, a changed encoding of rows would have passed its checksum and been read as values. Keeping cells
compatible would freeze the hottest code in the system. So the seal covers a format number, two versions hear
nothing of each other, and an upgrade is a stop and a start.
