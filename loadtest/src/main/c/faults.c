// The library that bin/chaos-isolated preloads into every node. It is no part of a release.
#define _GNU_SOURCE
#include <limits.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

// One sync on a disk that is limited to 20 operations per second.
#define SLOW_SYNC_MICROS 450000

static pthread_mutex_t disk_mutex = PTHREAD_MUTEX_INITIALIZER;

static int is_disk_slow(void) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%d", getenv("CHAOS_FAULT_DIRECTORY"), getpid());
  return access(path, F_OK) == 0;
}

// The syncs of a process with a slow disk wait for each other.
static long sync_file(long system_call, int descriptor) {
  if (is_disk_slow()) {
    pthread_mutex_lock(&disk_mutex);
    if (is_disk_slow()) {
      usleep(SLOW_SYNC_MICROS);
    }
    pthread_mutex_unlock(&disk_mutex);
  }
  return syscall(system_call, descriptor);
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }

// Connects from a loopback address that is derived from the process ID, for routing rules to match.
int connect(int descriptor, const struct sockaddr *address, socklen_t length) {
  uint32_t source = htonl((127u << 24) + (1u << 16) + getpid());
  int enabled = 1;
  setsockopt(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &enabled, sizeof enabled);
  if (address->sa_family == AF_INET) {
    struct sockaddr_in local = {.sin_family = AF_INET, .sin_addr.s_addr = source};
    bind(descriptor, (struct sockaddr *)&local, sizeof local);
  } else if (address->sa_family == AF_INET6) {
    struct sockaddr_in6 local = {.sin6_family = AF_INET6};
    local.sin6_addr.s6_addr32[2] = htonl(0xffff);
    local.sin6_addr.s6_addr32[3] = source;
    bind(descriptor, (struct sockaddr *)&local, sizeof local);
  }
  return syscall(SYS_connect, descriptor, address, length);
}
