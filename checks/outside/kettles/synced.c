// Preloaded into a node, this keeps in the directory OUTSIDE_SYNCED what each file held at its last sync, under its inode's number.
// A sync takes 3 ms, so that a power cut often falls within one.
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

int fsync(int file) {
    struct stat found;
    if (fstat(file, &found)) return -1;
    if (!S_ISREG(found.st_mode)) return 0;

    char source[64], kept[PATH_MAX], pin[PATH_MAX + 8], draft[PATH_MAX + 16];
    snprintf(source, sizeof source, "/proc/self/fd/%d", file);
    snprintf(kept, sizeof kept, "%s/%lu", getenv("OUTSIDE_SYNCED"), found.st_ino);
    snprintf(pin, sizeof pin, "%s.pin", kept);
    snprintf(draft, sizeof draft, "%s.%d", kept, gettid());
    // With a second name, the inode's number cannot pass to another file.
    (void)!linkat(AT_FDCWD, source, AT_FDCWD, pin, AT_SYMLINK_FOLLOW);

    int from = open(source, O_RDONLY), to = creat(draft, 0600);
    if (from < 0 || to < 0 || sendfile(to, from, NULL, found.st_size) < 0) abort();
    close(from);
    close(to);
    usleep(3000);
    return rename(draft, kept);
}

int fdatasync(int file) { return fsync(file); }
