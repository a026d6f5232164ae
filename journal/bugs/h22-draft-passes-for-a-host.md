# H22: an interrupted `change` or `replace` made `bundles` unreadable

Found by model-run outside testing of 0.4.0. Both draft a host's bundle in a temporary directory among the others. If they were killed then, `export` and
`bundle --from` took the draft for a host, and refused it as no bundle.

Drafts are now passed over. They are not deleted, since another command may still be writing one.

Test: `the_draft_of_a_bundle_is_no_host`.
