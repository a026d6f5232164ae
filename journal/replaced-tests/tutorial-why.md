# The tutorial's `why`

The tutorial showed the three lines of `why` as its whole output. On a busy machine, `why` rightly adds a line that the host is late, so the test of the tutorial waited until the machine was calm.
The shown text now ends with `...`, as that of `status` does. The three lines must still come first, word for word.
