"""The Python modules of benchmarks/compare_hls."""
