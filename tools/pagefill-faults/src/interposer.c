// Preloaded into a server. Shifts its wall clock, and fails or stalls the I/O on files below
// PAGEFILL_FAULTS_DIRECTORY, as the file PAGEFILL_FAULTS_CONTROL currently says. Writes to the
// subdirectory `wal` stay in memory until a sync, so for these a kill is a power loss.
// Connections come from the loopback address PAGEFILL_FAULTS_SOURCE_IP, which identifies the server.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// The fields are in the order of `Field` in interposer.rs. A fault is 0 for none, an errno, or STALL.
struct control {
    _Atomic int64_t clock_offset_seconds, read_fault, write_fault, sync_fault, injected_count, deferred_count;
};
#define STALL (-1)

static struct control default_control, *control = &default_control;
static const char *directory;
static struct sockaddr_in source_address = {.sin_family = AF_INET};
static char wal_directory[PATH_MAX];

struct deferred_write {
    struct deferred_write *next;
    ino_t inode;
    off64_t offset;
    size_t size;
    char bytes[];
};
static struct deferred_write *deferred_writes;
static pthread_mutex_t deferred_writes_mutex = PTHREAD_MUTEX_INITIALIZER;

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
    if (!inet_aton(getenv("PAGEFILL_FAULTS_SOURCE_IP"), &source_address.sin_addr)) abort();
    control = mapping;
    close(descriptor);
    snprintf(wal_directory, sizeof wal_directory, "%s/wal", directory);
}

static int is_below_directory(int descriptor, const char *directory) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    size_t length = strlen(directory);
    return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, directory, length) &&
           (path[length] == '/' || !path[length]);
}

// Waits out a stall. Returns whether the call must fail, with errno set.
static int inject_fault(_Atomic int64_t *fault, int descriptor) {
    if (!*fault || !is_below_directory(descriptor, directory)) return 0;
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

static ino_t get_inode(int descriptor) {
    struct stat status;
    return fstat(descriptor, &status) ? 0 : status.st_ino;
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t offset) {
    if (inject_fault(&control->write_fault, descriptor)) return -1;
    if (!is_below_directory(descriptor, wal_directory)) return CALL_NEXT(pwrite64, descriptor, buffer, size, offset);
    struct deferred_write *entry = malloc(sizeof *entry + size), **link = &deferred_writes;
    if (!entry) abort();
    *entry = (struct deferred_write){NULL, get_inode(descriptor), offset, size};
    memcpy(entry->bytes, buffer, size);
    pthread_mutex_lock(&deferred_writes_mutex);
    while (*link) link = &(*link)->next;
    *link = entry;
    pthread_mutex_unlock(&deferred_writes_mutex);
    control->deferred_count++;
    return size;
}

// Performs the file's deferred writes. A sync that must fail drops them, as Linux does, and returns 1.
static int prepare_sync(int descriptor) {
    int has_failed = inject_fault(&control->sync_fault, descriptor), error_number = errno;
    ino_t inode = get_inode(descriptor);
    pthread_mutex_lock(&deferred_writes_mutex);
    for (struct deferred_write **link = &deferred_writes, *entry; (entry = *link);) {
        if (entry->inode != inode) {
            link = &entry->next;
            continue;
        }
        if (!has_failed && CALL_NEXT(pwrite64, descriptor, entry->bytes, entry->size, entry->offset) != (ssize_t)entry->size)
            has_failed = 1, error_number = EIO;
        *link = entry->next;
        free(entry);
    }
    pthread_mutex_unlock(&deferred_writes_mutex);
    errno = error_number;
    return has_failed;
}

int fsync(int descriptor) { return prepare_sync(descriptor) ? -1 : CALL_NEXT(fsync, descriptor); }

int fdatasync(int descriptor) { return prepare_sync(descriptor) ? -1 : CALL_NEXT(fdatasync, descriptor); }

int connect(int descriptor, __CONST_SOCKADDR_ARG address, socklen_t length) {
    const struct sockaddr_in *target = (const void *)address.__sockaddr__;
    if (target->sin_family == AF_INET && ntohl(target->sin_addr.s_addr) >> 24 == IN_LOOPBACKNET) {
        setsockopt(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &(int){1}, sizeof(int));
        if (bind(descriptor, (struct sockaddr *)&source_address, sizeof source_address)) return -1;
    }
    return CALL_NEXT(connect, descriptor, address, length);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = CALL_NEXT(clock_gettime, clock, time);
    if (!result && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        time->tv_sec += control->clock_offset_seconds;
    return result;
}
