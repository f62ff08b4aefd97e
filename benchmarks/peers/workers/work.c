/* The peers' generate and apply. They move the same memory as those of instep's stand-in: one pass that
 * writes the gradient, and one that reads the result and rewrites all of the state. In C, so that no peer
 * is charged for NumPy's temporaries. */
#include <stddef.h>
#include <stdint.h>

enum { BLOCK = 1024 }; /* elements: few enough to stay in the cache from one copy of the state to the next */

static inline float pattern(uint32_t i) { return (float)(int32_t)((i * 2654435761u) >> 24) / 256; }

/* Linear in `salt`, so the right mean follows from the mean salt alone. Element 0 carries that. */
void generate(float *restrict gradient, const float *restrict state, size_t from, size_t to, float salt) {
    float bias = state[1] / 4;
    for (size_t i = from; i < to; i++) gradient[i] = bias + salt * pattern(i);
    if (from == 0) gradient[0] = salt;
}

/* Applies `scale * sum` to `ratio` times as much state. Returns how many elements are not the right mean. */
uint32_t apply(float *restrict state, const float *restrict sum, size_t count, size_t ratio, float scale) {
    float bias = state[1] / 4, salt = scale * sum[0];
    uint32_t wrong = 0;
    for (size_t from = 1; from < count; from += BLOCK) {
        size_t to = from + BLOCK < count ? from + BLOCK : count;
        for (size_t i = from; i < to; i++) {
            float mean = scale * sum[i];
            wrong += !(__builtin_fabsf(mean - (bias + salt * pattern(i))) < 1e-4f);
            state[i] = state[i] / 2 - mean;
        }
        for (float *moment = state + count; moment < state + ratio * count; moment += count)
            for (size_t i = from; i < to; i++) moment[i] = (moment[i] + (moment - count)[i]) / 2;
    }
    return wrong;
}
