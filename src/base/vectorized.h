#pragma once

// Compiles a function for each vector width, and selects one at load time. ThreadSanitizer's
// runtime is not initialized at load time.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
#define WL_VECTORIZED [[gnu::target_clones("avx512f", "avx2", "default")]]
#else
#define WL_VECTORIZED
#endif
