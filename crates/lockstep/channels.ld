/*
 * Gathers the code and constants of each of a controller's channels in a section of its own. The linker then merges
 * nothing of one with the other's, and a controller knows which bytes to hash: see `cells::code`.
 *
 * Each crate has two lines: for its archive, and for the objects that link-time optimisation makes of it.
 */
SECTIONS {
  /* The parts of the same crates that no controller runs. */
  .text.core : {
    *(.text.*quorum8recorder* .text.*quorum..recorder* .text.*quorum3era* .text.*quorum7recover*)
    *(.text.*protocol5audit* .text.*protocol..audit*)
  }
  .channel_a : {
    channels_start = .;
    */libmachine-*.rlib:*(.text .text.* .rodata .rodata.*)
    *.machine-*.rcgu.o(.text .text.* .rodata .rodata.*)
    */libport-*.rlib:*(.text .text.* .rodata .rodata.*)
    *.port-*.rcgu.o(.text .text.* .rodata .rodata.*)
    */libquorum-*.rlib:*(.text .text.* .rodata .rodata.*)
    *.quorum-*.rcgu.o(.text .text.* .rodata .rodata.*)
    */libprotocol-*.rlib:*(.text .text.* .rodata .rodata.*)
    *.protocol-*.rcgu.o(.text .text.* .rodata .rodata.*)
    */libchannel-*.rlib:*(.text .text.* .rodata .rodata.*)
    *.channel-*.rcgu.o(.text .text.* .rodata .rodata.*)
    */libxxhash_rust-*.rlib:*(.text .text.* .rodata .rodata.*)
    *.xxhash_rust-*.rcgu.o(.text .text.* .rodata .rodata.*)
  }
  .comparator : {
    *(.text.*comparator* .text.*4node10controller* .text.*node..controller* .text.*4node5clock* .text.*5cells4code*)
    *(.text.*cells*NodeSide*)
  }
  /* The few library routines that are compiled only once. A controller hashes these in each trigger. */
  .channels_shared : {
    channels_shared_start = .;
    *(.text.*postcard..de..flavors..Slice*8finalize* .text.*postcard..ser..flavors..Slice*8finalize*)
    *(.text.*sqrt_approx* .text.__udivti3)
    channels_shared_end = .;
  }
  .channel_b : {
    */libmachine_b-*.rlib:*(.text .text.* .rodata .rodata.*)
    *.machine_b-*.rcgu.o(.text .text.* .rodata .rodata.*)
    */libport_b-*.rlib:*(.text .text.* .rodata .rodata.*)
    *.port_b-*.rcgu.o(.text .text.* .rodata .rodata.*)
    */libquorum_b-*.rlib:*(.text .text.* .rodata .rodata.*)
    *.quorum_b-*.rcgu.o(.text .text.* .rodata .rodata.*)
    */libprotocol_b-*.rlib:*(.text .text.* .rodata .rodata.*)
    *.protocol_b-*.rcgu.o(.text .text.* .rodata .rodata.*)
    */libchannel_b-*.rlib:*(.text .text.* .rodata .rodata.*)
    *.channel_b-*.rcgu.o(.text .text.* .rodata .rodata.*)
    */libtwox_hash-*.rlib:*(.text .text.* .rodata .rodata.*)
    *.twox_hash-*.rcgu.o(.text .text.* .rodata .rodata.*)
    */librustc_apfloat-*.rlib:*(.text .text.* .rodata .rodata.*)
    *.rustc_apfloat-*.rcgu.o(.text .text.* .rodata .rodata.*)
    channels_end = .;
  }
} INSERT AFTER .text;
