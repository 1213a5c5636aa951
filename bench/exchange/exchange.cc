// What one confirmation costs both ends, by TCP to an io_uring loop or by UDP to a thread of its own.
// g++ -O2 exchange.cc -luring -lcrypto -pthread && ./a.out CLIENTS GAP_US
#include <arpa/inet.h>
#include <liburing.h>
#include <netinet/tcp.h>
#include <openssl/evp.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>

constexpr int kBytes = 84;
constexpr int kExchanges = 4000;  // of each client

double micros(clockid_t clock) {
  timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

// As much work as to check or make one tag. TLS does the same for each record.
void authenticate(unsigned char* message) {
  static const unsigned char key[16] = {};
  thread_local EVP_CIPHER_CTX* context = [] {
    EVP_CIPHER_CTX* made = EVP_CIPHER_CTX_new();
    EVP_EncryptInit_ex(made, EVP_aes_128_gcm(), nullptr, key, nullptr);
    return made;
  }();
  int size;
  EVP_EncryptInit_ex(context, nullptr, nullptr, nullptr, message);
  EVP_EncryptUpdate(context, message, &size, message, kBytes);
  EVP_EncryptFinal_ex(context, message, &size);
}

void serve_datagrams(int fd, int total) {
  for (unsigned char message[kBytes]; total > 0; --total) {
    sockaddr_in from;
    socklen_t size = sizeof from;
    recvfrom(fd, message, kBytes, 0, (sockaddr*)&from, &size);
    authenticate(message);
    authenticate(message);
    sendto(fd, message, kBytes, 0, (sockaddr*)&from, size);
  }
}

void serve_streams(int listener, int clients, int total) {
  io_uring ring;
  io_uring_queue_init(256, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
  struct Peer {
    int fd;
    unsigned char message[kBytes];
  };
  std::vector<Peer> peers(clients);
  const auto receive = [&](Peer& peer) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    io_uring_prep_recv(entry, peer.fd, peer.message, kBytes, 0);
    entry->ioprio |= IORING_RECVSEND_POLL_FIRST;
    io_uring_sqe_set_data(entry, &peer);
  };
  for (Peer& peer : peers) peer.fd = accept(listener, nullptr, nullptr), receive(peer);
  while (total > 0) {
    io_uring_cqe* done;
    __kernel_timespec limit{0, 50'000'000};
    io_uring_submit_and_wait_timeout(&ring, &done, 1, &limit, nullptr);
    for (; io_uring_peek_cqe(&ring, &done) == 0; io_uring_cqe_seen(&ring, done)) {
      if (done->res <= 0) continue;
      Peer& peer = *(Peer*)io_uring_cqe_get_data(done);
      authenticate(peer.message);
      authenticate(peer.message);
      io_uring_sqe* entry = io_uring_get_sqe(&ring);
      io_uring_prep_send(entry, peer.fd, peer.message, kBytes, 0);
      entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
      receive(peer);
      --total;
    }
  }
  io_uring_submit(&ring);
}

void measure(int type, int clients, int gap) {
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  const int fd = socket(AF_INET, type, 0), on = 1, total = clients * kExchanges;
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  bind(fd, (sockaddr*)&address, size);
  getsockname(fd, (sockaddr*)&address, &size);
  listen(fd, 128);
  std::atomic<double> client_cpu = 0, waited = 0;
  std::vector<std::jthread> threads;
  for (int i = 0; i < clients; ++i) {
    threads.emplace_back([&] {
      const int own = socket(AF_INET, type, 0);
      setsockopt(own, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
      connect(own, (sockaddr*)&address, size);
      unsigned char message[kBytes] = {};
      for (int n = 0; n < kExchanges; ++n) {
        usleep(gap);
        const double cpu = micros(CLOCK_THREAD_CPUTIME_ID), start = micros(CLOCK_MONOTONIC);
        authenticate(message);
        send(own, message, kBytes, 0);
        recv(own, message, kBytes, 0);
        authenticate(message);
        waited += micros(CLOCK_MONOTONIC) - start;
        client_cpu += micros(CLOCK_THREAD_CPUTIME_ID) - cpu;
      }
    });
  }
  const double before = micros(CLOCK_THREAD_CPUTIME_ID);
  type == SOCK_DGRAM ? serve_datagrams(fd, total) : serve_streams(fd, clients, total);
  const double server_cpu = micros(CLOCK_THREAD_CPUTIME_ID) - before;
  threads.clear();
  printf("%s: server %.1f us, client %.1f us, round trip %.1f us\n",
         type == SOCK_DGRAM ? "UDP" : "TCP", server_cpu / total, client_cpu / total, waited / total);
}

int main(int, char** words) {
  for (int run = 0; run < 3; ++run) {
    for (int type : {SOCK_STREAM, SOCK_DGRAM}) measure(type, atoi(words[1]), atoi(words[2]));
  }
}
