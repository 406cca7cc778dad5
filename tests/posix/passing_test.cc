// Sockets that pass between loops and processes.

#include <sys/socket.h>

#include <fstream>
#include <thread>

#include "posix/connection.h"
#include "posix/fixture.h"
#include "posix/shared_memory.h"
#include "posix/tcp_network.h"
#include "posix/unix_socket.h"

namespace tercet::posix::passing_test {
namespace {

using testing::HasSubstr;

// Takes whole lines.
struct Lines final : StreamHandler {
  size_t OnInput(const Bytes& input) override {
    const size_t whole = input.view().rfind('\n') + 1;
    taken += input.view().substr(0, whole);
    return whole;
  }
  void OnClosed(const Error& /*why*/) override { closed = true; }

  std::string taken;
  bool closed = false;
};

TEST(Passing, AStreamGoesOnInAnotherLoopWithItsInputAndOutput) {
  const auto first = MakeRuntime();
  const auto second = MakeRuntime();
  Server server(*first);
  const auto client = first->network().Connect(server.address);
  client->Write("one\ntw");
  ASSERT_TRUE(RunUntil({first.get()}, [&] { return !server.streams.empty(); }));
  Lines before;
  server.streams[0]->SetHandler(&before);
  const std::string reply = Noise(20 * kMiB) + "\n";
  server.streams[0]->Write(reply);
  ASSERT_TRUE(RunUntil({first.get()}, [&] { return !before.taken.empty(); }));

  auto loose = Connection::Loosen(std::move(server.streams[0]));
  ASSERT_TRUE(loose);
  EXPECT_FALSE(loose->output.empty());
  const auto adopted = second->sockets().Adopt(std::move(*loose), false);
  Lines after;
  Lines heard;
  adopted->SetHandler(&after);
  client->SetHandler(&heard);
  client->Write("o\n");
  ASSERT_TRUE(RunUntil({first.get(), second.get()},
                       [&] { return heard.taken.size() == reply.size() && !after.taken.empty(); }));
  EXPECT_EQ(before.taken + after.taken, "one\ntwo\n");
  EXPECT_TRUE(heard.taken == reply);
  EXPECT_FALSE(heard.closed);
}

TEST(Passing, AChannelCarriesLongMessagesAndSharedMemory) {
  const TempFolder folder;
  EXPECT_EQ(Channel::Dial(folder / "socket").error().code, Code::kNotFound);
  const auto listening = ListenAtPath(folder / "socket");
  const auto near = Channel::Dial(folder / "socket");
  const auto far = Channel::Over(Fd(accept(listening->get(), nullptr, nullptr)));
  ASSERT_TRUE(near && far);
  EXPECT_EQ(far->Receive(1ms).error().code, Code::kTimeout);

  const auto memory = SharedMemory::Map(sizeof(int));
  const std::string bytes = Noise(3 * kMiB);
  const std::jthread sender([&] {
    EXPECT_TRUE(near->Send(bytes, {memory->descriptor()}));
    near->HangUp();
  });
  auto message = far->Receive();
  ASSERT_TRUE(message);
  EXPECT_TRUE(message->bytes == bytes);
  const auto same = SharedMemory::Map(sizeof(int), std::move(message->descriptors.at(0)));
  *memory->As<int>() = 7;
  EXPECT_EQ(*same->As<int>(), 7);
  EXPECT_FALSE(far->Receive());
}

TEST(Passing, OnlyADeadSocketFileIsReplaced) {
  const TempFolder folder;
  {
    const auto live = ListenAtPath(folder / "socket");
    EXPECT_THAT(ListenAtPath(folder / "socket").error().message, HasSubstr("another process"));
  }
  EXPECT_TRUE(ListenAtPath(folder / "socket"));
  std::ofstream(folder / "file") << "precious";
  EXPECT_THAT(ListenAtPath(folder / "file").error().message, HasSubstr("is no socket"));
  EXPECT_THAT(ListenAtPath(folder / std::string(120, 'x')).error().message, HasSubstr("at most 107 bytes"));
}

}  // namespace
}  // namespace tercet::posix::passing_test
