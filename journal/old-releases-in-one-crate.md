# Old releases, and the jobs of `deploy`

`deploy` had 37 files in one folder, and the readers of three earlier releases' stores.

| Option | Verdict |
|---|---|
| A crate for each job | A host's bundle, a client's view and the history all name each other's types. That would have taken new interfaces just before a release. |
| A folder for each job | Chosen: `directory`, `plan`, `history`, `client` and `notes`, beside `change` and `events`. No public path has changed. |
| All reading of old releases in a crate above `deploy` | `Cluster::open` converts an old run when it first meets that. Every command would have had to do so before it, and one that forgot would refuse a user's data. |
| The converter in a crate below `deploy` | Chosen. `released` has the stores and the pages, and is the only user of `redb`. |

Three things stay outside it. `deploy/src/released` turns an old manifest and list of plans into today's types. Two files of `lustre` and `replay/by_name.rs` keep what an old model *meant*, which no conversion
of files can replace.
