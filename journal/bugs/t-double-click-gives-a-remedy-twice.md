# A double click on the live page could give a remedy twice

- **Who found it.** A model that ran the page's tests again and again on a busy machine.
- **How it showed.** `a fault needs confirmation, and a double click on its remedy does no harm` failed once: the page sent `resume` twice.
- **Cause.** The page relied on the button being off after the first click. It comes on again when the node's fault changes and changes back, or two seconds after any order, also an earlier one. The test's `restart` comes about that long before its `resume`, so that timer is the likely cause. We did not trace which it was.
- **Fix.** A remedy ignores the second half of a double click, as the confirmation of a fault does. That rests on no timer and no frame. A separate click may still repeat a remedy a little early.
- **Test.** `a double click gives one remedy, even if its button is on again for the second half`, which gave two orders before.
- **Cost.** None.
