# K121: two linked outputs traded names, and each link showed the other output

Found by model-run outside testing of 0.5.0.

## How it showed

`occupied_1` and `occupied_2` were renumbered, and the links file followed. Between the changes of the two areas, the reader cleared a signal into the occupied line, on a valid link.

## Cause

A link was a hash of its output's name and type. `change` refused a rename only where a migration row declared it, and outputs with no state need no row. Nothing at all guarded the other order, in which the reader is changed first.

## Fix

The hash also has the input's name, so a link is up only while both plans have the same row for it. That needs no memory of earlier names, and holds in either order and through any number of changes.

If the two inputs trade names as well, the rows stay the same. Both areas then refuse the edit: each has the whole railway's old and new model, and sees that the output is computed otherwise while the input has lost a reader. It looks through three `pre`s.

Our first guard for that used the carry's proof, to see that a linked output had taken over another's equation. Model-run outside testing broke it at once. It ran only in the output's area, so the reader could cross the links, and the guard then refused the change that would uncross them. Any further edit of the equations also hid the trade.

Outside testing then traded two links that one junction signal reads, so that neither input lost a reader. An output that is now computed as another linked output was is refused too, if a reader is edited with it.

An edit may also invert a link's meaning at both ends, and keep all its readers. To refuse every edit that touches both ends would refuse each edit of a node that all signals share. To compare safe values would miss
an engineer who forgets to invert that too, and the output's area does not store it. So `change` tried the mixed models on random inputs. That is a search and no proof.
The first trial ran only for an edited output with an edited reader within three `pre`s, and mixed all links at once. Outside testing passed it through a relaying area and behind four `pre`s. It now runs at every edit, on the models that the areas really have. On the generated line of 640 controllers in 16 areas it added 3 to 4 s to a change, on three busy cores, and passed three edits of shared constants.

[A version](../declared-meanings.md) has since replaced all three guards.

## Cost

Renaming a link's input now needs a change of both areas, and the link is down between the two. We weighed keeping a former name as an alias. It would have to live in both areas' plans, and an area that is bundled afresh would lack it.

## Test

`links_whose_outputs_trade_names_are_down_until_both_areas_have_changed_in_either_order` and `a_link_whose_meaning_is_inverted_at_both_ends_is_down_between_the_changes_or_else_refused`
