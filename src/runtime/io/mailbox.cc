#include "runtime/io/mailbox.h"

namespace millpond {

bool Mailbox::post(std::shared_ptr<Letter> letter) {
  const std::lock_guard lock(mutex_);
  if (!wake_) return false;
  letters_.push_back(std::move(letter));
  if (letters_.size() == 1) wake_();
  return true;
}

void Mailbox::open_all() {
  {
    const std::lock_guard lock(mutex_);
    opening_.swap(letters_);
  }
  for (std::shared_ptr<Letter>& letter : opening_) {
    Letter& opened = *letter;
    opened.open(std::move(letter));
  }
  opening_.clear();
}

void Mailbox::close() {
  {
    const std::lock_guard lock(mutex_);
    wake_ = nullptr;
  }
  open_all();
}

}  // namespace millpond
