# Tests that changed when deletions stopped going by dates

| Old | New | What differs |
|---|---|---|
| `only_an_old_draft_is_tidied_away` | `only_a_draft_whose_writer_has_ended_is_tidied_away_whatever_its_date` | A lock tells a live draft, where a date did. The dead draft must still go, and the volume and the empty new draft must still stay. |
