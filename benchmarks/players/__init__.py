"""The parts of benchmarks/browser_players."""
