"""The commands that the native `plasmid` program hands over to Python."""
