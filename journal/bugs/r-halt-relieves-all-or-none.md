# A halted `upgrade` relieved all switched homes or none

Found by a model that read [the first fix](q-halt-leaves-leads-astray.md).

- **How it showed.** One unfit standby kept every switched home in the lead. A repeated command that halted before its first step lifted no mark of the earlier one.
- **Cause.** The handover was made for all goals, and looks at each again after it has marked the homes. And a halt tidied up only after a step of its own.
- **Fix.** The unfit goals are dropped first, and every halt tidies up.
- **Test.** `a_halt_relieves_each_switched_home_whose_standby_is_fit_beside_one_whose_standby_is_not`.
