# A cursor was refused for the time from which it had begun

Found by model-run outside testing of 0.5.0. `watch --from TIME --cursor F` exited 2 once that time was pruned, since it looked the time up although every stream had a bookmark. It now looks only if some stream has none.

Test: `a_cursor_resumes_although_the_time_from_which_it_began_is_pruned`.
