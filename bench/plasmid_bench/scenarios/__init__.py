"""One module for each `plasmid bench NAME`, with add_options() and run(). Also see ../faults."""
