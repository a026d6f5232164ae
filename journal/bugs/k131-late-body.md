# K131: an order whose body came late ran after `revoke`

Found by model-run outside testing of 0.5.0.

- **How it showed.** The head was sent before `revoke`, and the body 5 s after it had exited 0. The host held a controller down.
- **Cause.** The warden was asked only at the head.
- **Fix.** The server reads the body, and then asks the warden. A body of over 1 MiB, which no command has, fails at its end if its sender is revoked by then.
- **Test.** `a_command_whose_body_comes_after_its_revocation_is_denied`.
