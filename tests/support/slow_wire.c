// slow_wire DEVICE DELAY_MS BYTES_PER_SECOND: a network device that hands each packet back to the kernel late, for
// kernels without netem. A rate of 0 is no limit. It ends with its standard input.

#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

// What a switch would buffer before it drops.
static const double kQueueSeconds = 0.05;

struct Packet {
  struct Packet* next;
  double due;
  ssize_t size;
  char bytes[];
};

static double Now(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

int main(int count, char** arguments) {
  if (count != 4) return 2;
  const double delay = atof(arguments[2]) / 1e3;
  const double rate = atof(arguments[3]);
  struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
  strncpy(request.ifr_name, arguments[1], IFNAMSIZ - 1);
  const int wire = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (wire < 0 || ioctl(wire, TUNSETIFF, &request) != 0) return perror("/dev/net/tun"), 1;
  puts("ready");
  fflush(stdout);

  static char buffer[1 << 16];
  struct Packet* first = NULL;
  struct Packet** end = &first;
  double free_at = 0;
  struct pollfd inputs[] = {{STDIN_FILENO, POLLIN, 0}, {wire, POLLIN, 0}};
  while (inputs[0].revents == 0) {
    for (ssize_t size; (size = read(wire, buffer, sizeof buffer)) > 0;) {
      const double now = Now();
      if (free_at - now > kQueueSeconds) continue;
      free_at = (free_at > now ? free_at : now) + (rate > 0 ? (double)size / rate : 0);
      *end = malloc(sizeof(struct Packet) + size);
      **end = (struct Packet){NULL, free_at + delay, size};
      memcpy((*end)->bytes, buffer, size);
      end = &(*end)->next;
    }
    while (first != NULL && first->due <= Now()) {
      struct Packet* packet = first;
      if (write(wire, packet->bytes, packet->size) < 0) perror("write");
      first = packet->next;
      if (first == NULL) end = &first;
      free(packet);
    }
    const struct timespec wait = {0, first != NULL ? 200000 : 100000000};
    ppoll(inputs, 2, &wait, NULL);
  }
  return 0;
}
