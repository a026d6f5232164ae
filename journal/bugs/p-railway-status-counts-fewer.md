# A railway's console counted fewer ticks than an earlier `export`

Found by model-run outside testing of 0.5.0. With no fault, 13 of 20 answers of `/v1/status` were short, by up to 12 ticks.

## Cause

It gave the survey that the page shares, which may have begun before the request. An area's own `/v1/status` takes a new survey.

## Fix

The railway's takes a new survey of each area too, and calls an area unknown if that takes over 1.5 s.

## Test

`a_railways_console_counts_no_fewer_ticks_than_a_client_has_been_shown`
