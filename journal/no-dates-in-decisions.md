# No deletion and no history by a date

## The problem

A search for uses of the wall clock found three deletions and two choices that rested on dates. A clock that is set during a change could delete that change's files.

## Deletions

| What is deleted | It went by | Options that failed | Now |
|---|---|---|---|
| A volume's draft | A date over an hour old | "Seen at two scrubs" needs state, and still guesses how long a write takes. | The writer locks its draft. A draft with bytes and no lock is dead. An empty draft stays, since its writer may not have locked it yet. |
| A store for a plan that never began | A date over ten minutes old | Keeping only the newest breaks two changes that are tried at once. | The store notes the machine's uptime. After a reboot the difference is only too small, so no boot id is needed. |
| Earlier plans' files | A date before the present store's | "Unneeded for ten minutes" guesses how long a change takes. | A new store lists the files that its disk has, and only those may go. |

A store that was made after a loss, or by an earlier release, has no list. It deletes no plan's files until the next change.

## Eras

In `audit.rs`, the date only chooses which zones a refusal names. That branch is entered only if some zone lacks the highest era in use, and its loop includes that era, so it fails in any order.
A named zone may then try another side, but only a side that has been through the last era which the first has used. A wrong clock can still name the wrong zone.

In `side.rs`, the date was not harmless. While C is away, A and B go back together and run on. Then A gets its disk of the abandoned history, and C returns. C fits both, and the later date won.
With the abandoned history's calendar ahead, no linked zone and no claim, a script had B give up the present history.

| Option | Verdict |
|---|---|
| The higher era | It was tried before, and the abandoned history may have had more eras. |
| Let claims choose | The abandoned disk may bring its host's notes, and would then win against a right date. |
| Always refuse | It stops a zone whose controllers' hosts or linked zones do know. |
| The date chooses, and a claim or a linked zone must agree | Chosen. Otherwise the zone refuses to start, and says that either version may have been saved. |

Without the date, the two disks are interchangeable, so no rule can do better there. Test: `rule_14_no_history_is_given_up_for_its_date_alone`.
