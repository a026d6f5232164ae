# K125: a name's dead address kept links down

Found by model-run outside testing of 0.5.0.

## Cause

A linker sent only to the lowest address of a name. Media use the address at which a host has shown its certificate over TLS, but hosts of two areas never connect in that way.

## Fix

A linker sends each datagram to all addresses of a name. Links bear repeated datagrams, and each address has a socket of its own. Proving one address would save the copies, but needs a rule for when that address dies.

## Test

`a_datagram_reaches_a_name_whose_first_address_is_dead`
