// A server that sleeps between requests, and answers with a copy or with vmsplice.
#include <fcntl.h>
#include <isa-l/crc.h>
#include <liburing.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <initializer_list>
double cpu() {
  timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}
int main() {
  size_t M = 256 << 20;
  char* m = (char*)mmap(0, M, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(m, M, MADV_HUGEPAGE);
  memset(m, 1, M);
  int N = 3000;
  for (int rep = 0; rep < 2; rep++)
    for (size_t L : {32768, 110592})
      for (int mode = 0; mode < 2; mode++) {
        int s[2], p[2];
        socketpair(AF_UNIX, SOCK_STREAM, 0, s);
        pipe(p);
        fcntl(p[0], F_SETPIPE_SZ, 1 << 20);
        int b = 1 << 20;
        setsockopt(s[0], SOL_SOCKET, SO_SNDBUF, &b, 4);
        fflush(stdout);
        if (!fork()) {
          static char buf[1 << 20];
          double c = cpu();
          for (int i = 0; i < N; i++) {
            usleep(100);
            write(s[1], buf, 28);
            recv(s[1], buf, L + 28, MSG_WAITALL);
          }
          printf("client %.1f ", (cpu() - c) / N);
          exit(0);
        }
        double c = cpu();
        char h[28];
        for (int i = 0; i < N; i++) {
          read(s[0], h, 28);
          char* a = m + (rand() % (M / 4096 - 64)) * 4096;
          for (size_t o = 0; o < L; o += 4096) crc32_iscsi((unsigned char*)a + o, 4096, 0);
          iovec v[2] = {{h, 28}, {a, L}};
          if (mode == 0)
            writev(s[0], v, 2);
          else {
            write(p[1], h, 28);
            vmsplice(p[1], v + 1, 1, 0);
            splice(p[0], 0, s[0], 0, L + 28, 0);
          }
        }
        c = (cpu() - c) / N;
        wait(0);
        printf("host %.1f L %zu mode %d\n", c, L, mode);
      }
  io_uring r;
  io_uring_queue_init(8, &r, 0);
  int s[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, s);
  io_uring_prep_send_zc(io_uring_get_sqe(&r), s[0], m, 4096, 0, 0);
  io_uring_submit(&r);
  io_uring_cqe* c;
  io_uring_wait_cqe(&r, &c);
  printf("zc %d\n", c->res);
}
