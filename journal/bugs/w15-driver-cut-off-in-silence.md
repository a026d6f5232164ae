# W15: a driver was cut off in silence

Found by model-run outside testing of 0.4.0, in three forms.

| How it showed | Cause | Fix |
|---|---|---|
| The cells were deleted, and all ran on. A driver that started later was never heard. | The host looked for deleted ports only when a node ended. | It also looks every 2 s, and starts its nodes on new ports a round later. |
| An old `field.json` was put back under a running host, and the driver was never heard again. | The driver took it for a new start, and the host never looked at the file. | A driver stays with ports that exist. The host writes the file again. |
| A run was put back, and the lamps stayed off until it had passed its old tick. | A lamp took only rising ticks of one run. | It takes a lower tick whose readings are later than the saving of the higher one, which one history cannot give. |

Forgetting the tick at each new start would have been simpler for the third. But disks can be put back with no new start of the driver's host, and a driver that joins the same
ports again would replay old values. The time of saving has to be read after the cell: a driver that is paused between its clock and the cell would otherwise step back.

## Cost

Deleted cells now restart a host's nodes within 4 s, where they used to run on until one ended. A Modbus gateway or `lockstep field` shows a lower tick after a restore.

## Tests

`crates/lockstep/tests/field/rejoining.rs` has one for each.
