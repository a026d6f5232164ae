# The detour let a stolen host speak as another

Found by a model that read [the fix of K2](k2-restarts-beside-a-cut-link.md).

- **How it showed.** By reading. A recorder took the third recorder's word that a request was its peer's, and that a reply was. The manual of 0.5.0 says that a thief cannot speak as another host, and the fix had added an exception.
  A host that had been replaced could also have done so to a peer that had yet to hear of that.
- **Fix.** A request and its reply each have a tag, from the secret that the two hosts' media keys have in common. The direct route takes a request only from its asker again. The third can still drop, delay and repeat, as any network may.
- **Tests.** `the_third_recorder_can_make_neither_a_request_nor_a_reply_that_passes_for_a_peers` and `a_recorder_takes_no_request_of_one_peer_on_the_word_of_the_other`.
- **Cost.** Two X25519 products for each request that takes the detour.
