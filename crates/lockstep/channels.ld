/*
 * Gathers the code and constants of each of a controller's channels in a section of its own. The linker then merges
 * nothing of one with the other's, and a controller knows which bytes to hash: see `cells::code`.
 *
 * Each begins with the functions that a calm trigger runs, so that those take few pages. build.rs fills in the lists.
 */
SECTIONS {
  /* The parts of the same crates that no controller runs. */
  .text.core : {
    *(.text.*quorum8recorder* .text.*quorum..recorder* .text.*quorum3era* .text.*quorum7recover*)
    *(.text.*protocol5audit* .text.*protocol..audit*)
  }
  .channel_a : {
    channels_start = .;
    HOT_OF_A
    REST_OF_A
  }
  .comparator : {
    /* What only loads a controller comes first, and so lies apart from what it runs. */
    *(.text.*comparator*6Loaded* .text.*10controller7Process4load* .text.*node*controller*Config* .text.*drop_in_place*comparator*)
    *(.text.*4code13whole_program* .text.*4code15memory_routines* .text.*8NodeSide4open*)
    comparator_start = .;
    *(.text.*comparator* .text.*4node10controller* .text.*node..controller* .text.*4node5clock* .text.*5cells4code*)
    *(.text.*cells*NodeSide*)
  }
  /* The few library routines that are compiled only once, and the stubs that call the C library. A controller hashes these before any cell leaves. */
  .channels_shared : {
    channels_shared_start = .;
    *(.text.*postcard..de..flavors..Slice*8finalize* .text.*postcard..ser..flavors..Slice*8finalize*)
    *(.text.*sqrt_approx* .text.__udivti3)
  }
  /* GNU ld needs these in sections of their own. */
  .plt : { *(.plt) }
  .plt.got : { *(.plt.got) }
  .plt.sec : { *(.plt.sec) }
  .channel_b : {
    channels_shared_end = .;
    HOT_OF_B
    REST_OF_B
    channels_end = .;
  }
} INSERT AFTER .text;
