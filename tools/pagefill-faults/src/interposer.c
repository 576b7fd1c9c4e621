// Preloaded into a server. Shifts its wall clock, and fails or stalls the I/O on files below
// PAGEFILL_FAULTS_DIRECTORY, as the file PAGEFILL_FAULTS_CONTROL currently says.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// The fields are in the order of `Field` in interposer.rs. A fault is 0 for none, an errno, or STALL.
struct control {
    _Atomic int64_t clock_offset_seconds, read_fault, write_fault, sync_fault, injected_count;
};
#define STALL (-1)

static struct control default_control, *control = &default_control;
static const char *directory;

#define CALL_NEXT(name, ...) ({                              \
    static __typeof__(&name) _Atomic next;                   \
    if (!next) next = dlsym(RTLD_NEXT, #name);               \
    next(__VA_ARGS__);                                       \
})

__attribute__((constructor)) static void map_control_file(void) {
    directory = getenv("PAGEFILL_FAULTS_DIRECTORY");
    int descriptor = open(getenv("PAGEFILL_FAULTS_CONTROL"), O_RDWR);
    void *mapping = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (!directory || mapping == MAP_FAILED) abort();
    control = mapping;
    close(descriptor);
}

static int is_below_directory(int descriptor) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    size_t length = strlen(directory);
    return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, directory, length) &&
           (path[length] == '/' || !path[length]);
}

// Waits out a stall. Returns whether the call must fail, with errno set.
static int inject_fault(_Atomic int64_t *fault, int descriptor) {
    if (!*fault || !is_below_directory(descriptor)) return 0;
    control->injected_count++;
    int64_t error_number;
    while ((error_number = *fault) == STALL) usleep(1000);
    if (error_number) errno = error_number;
    return error_number != 0;
}

#define INTERPOSE(type, name, fault, parameters, ...)                                        \
    type name parameters {                                                                   \
        return inject_fault(&control->fault, descriptor) ? -1 : CALL_NEXT(name, __VA_ARGS__); \
    }

INTERPOSE(ssize_t, pread64, read_fault, (int descriptor, void *buffer, size_t size, off64_t offset),
          descriptor, buffer, size, offset)
INTERPOSE(ssize_t, write, write_fault, (int descriptor, const void *buffer, size_t size),
          descriptor, buffer, size)
INTERPOSE(ssize_t, writev, write_fault, (int descriptor, const struct iovec *buffers, int count),
          descriptor, buffers, count)
INTERPOSE(ssize_t, pwrite64, write_fault, (int descriptor, const void *buffer, size_t size, off64_t offset),
          descriptor, buffer, size, offset)
INTERPOSE(int, fsync, sync_fault, (int descriptor), descriptor)
INTERPOSE(int, fdatasync, sync_fault, (int descriptor), descriptor)

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = CALL_NEXT(clock_gettime, clock, time);
    if (!result && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        time->tv_sec += control->clock_offset_seconds;
    return result;
}
