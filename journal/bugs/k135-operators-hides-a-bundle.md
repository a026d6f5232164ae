# K135: `operators` hid a bundle that may stop an area

Found by model-run outside testing of 0.5.0.

- **How it showed.** One name had different rights in two areas, and only the first area's were listed.
- **Cause.** The list kept one grant for each name.
- **Fix.** It has a line for each different grant, with its areas.
- **Test.** `one_token_holds_in_every_area_of_a_railways_console_until_it_is_revoked`.
