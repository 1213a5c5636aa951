#include "runtime/io/hedging.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace millpond {
namespace {

TEST(Backoff, DoublesUpToItsLimitAndStartsAgain) {
  Backoff backoff(10ms, 30ms);
  for (const Duration pause : {10ms, 20ms, 30ms, 30ms}) EXPECT_EQ(backoff.next(), pause);
  backoff.reset();
  EXPECT_EQ(backoff.next(), 10ms);
}

TEST(Penalty, GrowsWhileAPeerRelapsesThoughItSometimesDoesWell) {
  Penalty penalty(1s, 1min);
  Time now{};
  for (const Duration term : {1s, 2s, 4s}) {
    penalty.note_success(now);
    EXPECT_TRUE(penalty.impose(now));
    now += term;
    EXPECT_FALSE(penalty.impose(now - 1ms));
    EXPECT_FALSE(penalty.is_avoided(now));
  }
  now += 4s;
  penalty.note_success(now);
  penalty.impose(now);
  EXPECT_FALSE(penalty.is_avoided(now + 1s));
}

class HedgingTest : public testing::Test {
 protected:
  void answer(int count, Duration took) {
    for (int i = 0; i < count; ++i) hedging.note_answer(env.now(), took);
  }
  // Of 1,000 requests that would each like one.
  int hedges_afforded(Duration took) {
    while (extras.has_credit()) extras.spend();
    int hedges = 0;
    for (int i = 0; i < 1000; ++i) {
      answer(1, took);
      if (!extras.has_credit()) continue;
      hedging.note_hedge();
      ++hedges;
    }
    return hedges;
  }
  Task<> source(Duration takes) {
    co_await env.sleep(takes);
    ++answers;
  }
  Task<> ask_two(Duration first, Duration second) {
    HedgedCalls calls(env, hedging);
    calls.start(source(first));
    if (co_await calls.wait_for_turn()) co_return;
    calls.start(source(second));
    co_await calls.wait_until(kNever);
  }

  sim::World world;
  sim::Process& process = world.process("host");
  Env& env = process.env();
  Extras extras{env};
  Hedging hedging{extras};
  int answers = 0;
};

TEST_F(HedgingTest, TheBudgetShrinksAsQueuesGrow) {
  EXPECT_NEAR(hedges_afforded(500us), 100, 2);
  answer(100, 500us);
  EXPECT_EQ(extras.ahead(64), 64);
  answer(200, 100ms);
  EXPECT_LE(hedges_afforded(100ms), 2);
  EXPECT_EQ(extras.ahead(64), 0);
  EXPECT_GT(hedging.patience(), 400ms);
  world.run_for(2s);
  EXPECT_EQ(extras.ahead(64), 64);
}

TEST_F(HedgingTest, AFewVeryLateAnswersDoNotRaiseThePatience) {
  answer(100, 300us);
  answer(5, 10s);
  EXPECT_EQ(hedging.patience(), 3ms);
}

TEST_F(HedgingTest, ADeadSourceIsPassedEvenWithNoCredit) {
  while (extras.has_credit()) extras.spend();
  world.run(process, ask_two(1h, 1ms));
  EXPECT_LT(world.now(), 50ms);
}

TEST_F(HedgingTest, TheSlowerCallIsCancelled) {
  world.run(process, ask_two(1s, 1ms));
  world.run_for(2s);
  EXPECT_EQ(answers, 1);
}

}  // namespace
}  // namespace millpond
