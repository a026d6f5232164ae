# A medium that sleeps

`medium/rest.rs` had two tests of the refreshes that a medium slept through, and `throng.rs` two of its looks between refreshes. [Both mechanisms are gone](../fewer-visits.md), and those tests with them.
`datagrams_gather_only_while_that_saves_wake_ups_and_the_socket_holds_them` demands what is left of them: no wait while datagrams are few, or more than the socket holds.
