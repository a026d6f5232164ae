# K155: a denied command to another area was no event

Found by model-run outside testing.

- **How it showed:** One area's bundle got 403 from the railway's console for a command to another area, and `events` had no `denied`.
- **Cause:** The guard refused a foreign pass with a bare status, and only a denial is written down.
- **Fix:** The console denies it in the name of the area that the bundle is for, which writes that down.
- **Test:** `one_token_holds_in_every_area_of_a_railways_console_until_it_is_revoked`.
- **Cost and limits:** The event is in the bundle's own area, not in the area that was asked.
