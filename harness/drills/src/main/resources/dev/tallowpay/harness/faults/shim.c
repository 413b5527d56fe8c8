/*
 * Preloaded into a node under test, to give it a bad disk or a wrong wall clock. It sits below
 * both the JVM and RocksDB, so the node needs no hooks, and the harness no privileges.
 *
 *   TALLOWPAY_SHIM_CONTROL  a page shared with the harness; ShimControl.java has the same layout
 *   TALLOWPAY_SHIM_DATA     writes and syncs of files under this folder are intercepted
 *   TALLOWPAY_SHIM_UNDO     if set, a folder for the undo records that UnsyncedWrites.java reads
 */
#define _GNU_SOURCE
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
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define NANOS_PER_SECOND 1000000000LL
#define AT_FILE_POSITION (-1)

struct control {
    _Atomic int64_t sync_delay_ns, syncs_stalled, disk_full, clock_offset_ns;
    _Atomic int64_t syncs_held, writes_refused, clock_reads_stepped;
};

enum { WROTE = 1, SYNCED = 2 };

/* A WROTE record is followed by the `saved` bytes that the write replaced. */
struct undo {
    int64_t kind, inode, born_ns, at_ns, offset, length, old_size, saved;
};

static struct control idle;
static struct control *control = &idle;
static const char *data_folder;
static int undo_fd = -1;
/* Held over a write and its record, so that a sync covers every write recorded before it began. */
static pthread_mutex_t undo_lock = PTHREAD_MUTEX_INITIALIZER;

static int real_clock(clockid_t id, struct timespec *now) {
    static int (*next)(clockid_t, struct timespec *);
    if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
    return next(id, now);
}

static int64_t monotonic_ns(void) {
    struct timespec now;
    real_clock(CLOCK_MONOTONIC, &now);
    return now.tv_sec * NANOS_PER_SECOND + now.tv_nsec;
}

static struct timespec shifted(struct timespec time, int64_t by_ns) {
    int64_t ns = time.tv_sec * NANOS_PER_SECOND + time.tv_nsec + by_ns;
    return (struct timespec){ns / NANOS_PER_SECOND, ns % NANOS_PER_SECOND};
}

static void require(int holds, const char *what) {
    if (holds) return;
    perror(what);
    _exit(70);
}

__attribute__((constructor)) static void attach(void) {
    const char *page = getenv("TALLOWPAY_SHIM_CONTROL"), *undo = getenv("TALLOWPAY_SHIM_UNDO");
    if (!page) return;
    int fd = open(page, O_RDWR | O_CLOEXEC);
    void *mapped = mmap(NULL, sizeof idle, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    require(mapped != MAP_FAILED, page);
    close(fd);
    control = mapped;
    data_folder = getenv("TALLOWPAY_SHIM_DATA");
    if (undo) {
        /* One file for each life of the node, since a kill may cut the last record short. */
        char name[PATH_MAX];
        snprintf(name, sizeof name, "%s/%020lld", undo, (long long) monotonic_ns());
        undo_fd = open(name, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
        require(undo_fd >= 0, name);
    }
}

/* The disk */

static int is_data_file(int fd, struct statx *file, char link[static 32]) {
    char path[PATH_MAX];
    if (!data_folder) return 0;
    if (statx(fd, "", AT_EMPTY_PATH, STATX_TYPE | STATX_INO | STATX_SIZE | STATX_BTIME, file) != 0) return 0;
    if (!S_ISREG(file->stx_mode)) return 0;
    snprintf(link, 32, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, sizeof path), prefix = strlen(data_folder);
    return length > prefix && memcmp(path, data_folder, prefix) == 0 && path[prefix] == '/';
}

static void record(struct undo undo, const struct statx *file, void *saved) {
    undo.inode = file->stx_ino;
    undo.born_ns = file->stx_btime.tv_sec * NANOS_PER_SECOND + file->stx_btime.tv_nsec;
    struct iovec parts[] = {{&undo, sizeof undo}, {saved, undo.saved}};
    require(syscall(SYS_writev, undo_fd, parts, 2) == (long) sizeof undo + undo.saved, "undo record");
}

static void record_write(const struct statx *file, const char *link, int64_t offset, int64_t length) {
    int64_t size = file->stx_size, saved = offset >= size ? 0 : offset + length > size ? size - offset : length;
    void *old = NULL;
    if (saved > 0) {
        /* The node's own descriptor may be write-only. */
        int reader = open(link, O_RDONLY | O_CLOEXEC);
        old = malloc(saved);
        require(old && pread(reader, old, saved, offset) == saved, "reading the bytes to be replaced");
        close(reader);
    }
    record((struct undo){WROTE, 0, 0, monotonic_ns(), offset, length, size, saved}, file, old);
    free(old);
}

static int sync_file(int fd, long call) {
    struct statx file;
    char link[32];
    if (!is_data_file(fd, &file, link)) return syscall(call, fd);
    pthread_mutex_lock(&undo_lock);
    int64_t began = monotonic_ns();
    pthread_mutex_unlock(&undo_lock);
    if (control->syncs_stalled || control->sync_delay_ns) control->syncs_held++;
    while (control->syncs_stalled || monotonic_ns() - began < control->sync_delay_ns) usleep(1000);
    int result = syscall(call, fd);
    if (result == 0 && undo_fd >= 0) record((struct undo){.kind = SYNCED, .at_ns = began}, &file, NULL);
    return result;
}

static ssize_t real_write(int fd, const struct iovec *parts, int count, off_t offset) {
    return offset == AT_FILE_POSITION ? syscall(SYS_writev, fd, parts, count) : pwritev(fd, parts, count, offset);
}

static ssize_t write_file(int fd, const struct iovec *parts, int count, off_t offset) {
    struct statx file;
    char link[32];
    if (!is_data_file(fd, &file, link)) return real_write(fd, parts, count, offset);
    if (control->disk_full) {
        control->writes_refused++;
        errno = ENOSPC;
        return -1;
    }
    int flags = fcntl(fd, F_GETFL);
    pthread_mutex_lock(&undo_lock);
    if (undo_fd >= 0 && is_data_file(fd, &file, link)) {
        int64_t length = 0;
        for (int i = 0; i < count; i++) length += parts[i].iov_len;
        int64_t at = offset == AT_FILE_POSITION ? lseek(fd, 0, SEEK_CUR) : offset;
        record_write(&file, link, flags & O_APPEND ? (int64_t) file.stx_size : at, length);
    }
    ssize_t written = real_write(fd, parts, count, offset);
    pthread_mutex_unlock(&undo_lock);
    return written > 0 && (flags & O_DSYNC) && sync_file(fd, SYS_fdatasync) != 0 ? -1 : written;
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    return write_file(fd, parts, count, AT_FILE_POSITION);
}

ssize_t write(int fd, const void *bytes, size_t length) {
    return write_file(fd, &(struct iovec){(void *) bytes, length}, 1, AT_FILE_POSITION);
}

ssize_t pwrite(int fd, const void *bytes, size_t length, off_t offset) {
    return write_file(fd, &(struct iovec){(void *) bytes, length}, 1, offset);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    return write_file(fd, &(struct iovec){(void *) bytes, length}, 1, offset);
}

int fsync(int fd) { return sync_file(fd, SYS_fsync); }

int fdatasync(int fd) { return sync_file(fd, SYS_fdatasync); }

/* The wall clock. Monotonic clocks are left alone, as they are by a real step. */

int clock_gettime(clockid_t id, struct timespec *now) {
    int result = real_clock(id, now);
    int64_t offset_ns = control->clock_offset_ns;
    if (result == 0 && offset_ns != 0 && (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE)) {
        *now = shifted(*now, offset_ns);
        control->clock_reads_stepped++;
    }
    return result;
}

int gettimeofday(struct timeval *now, void *zone) {
    struct timespec precise;
    (void) zone;
    clock_gettime(CLOCK_REALTIME, &precise);
    *now = (struct timeval){precise.tv_sec, precise.tv_nsec / 1000};
    return 0;
}

time_t time(time_t *seconds) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (seconds) *seconds = now.tv_sec;
    return now.tv_sec;
}

/*
 * The kernel's clock was not stepped, so a wait until a wall-clock time must be moved back, or its
 * thread would spin. A condition does not tell which clock it uses, but no uptime reaches 30 years.
 */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
    if (until->tv_sec < 1000000000) return pthread_cond_clockwait(condition, mutex, CLOCK_MONOTONIC, until);
    int64_t offset_ns = control->clock_offset_ns;
    struct timespec real = until->tv_sec < 8000000000LL ? shifted(*until, -offset_ns) : *until;
    return pthread_cond_clockwait(condition, mutex, CLOCK_REALTIME, &real);
}
