// A path is not an archive: what counts is the label that lies there.

#include "archive/retention.h"
#include "whole/harness/archive_fixture.h"

namespace tercet::whole::archive_identity_test {
namespace {

using archive::Repository;

// Leads to one store, and from its `swap_at`th call on to another. `then` runs at that moment.
class SwappedStore final : public ObjectStore {
 public:
  SwappedStore(
      ObjectStore& first, ObjectStore& second, int swap_at, std::function<void()> then = [] {})
      : first_(first), second_(second), calls_left_(swap_at), then_(std::move(then)) {}

  bool swapped() const { return calls_left_ < 0; }
  Result<std::unique_ptr<ObjectWriter>> Create(const std::string& name) override { return Now().Create(name); }
  Result<std::string> Read(const std::string& name, uint64_t offset, uint64_t size) override {
    return Now().Read(name, offset, size);
  }
  Result<std::vector<std::string>> List(const std::string& folder) override { return Now().List(folder); }
  Result<> Remove(const std::string& name) override { return Now().Remove(name); }

 private:
  ObjectStore& Now() {
    if (calls_left_-- == 0) then_();
    return swapped() ? second_ : first_;
  }

  ObjectStore& first_;
  ObjectStore& second_;
  int calls_left_;
  std::function<void()> then_;
};

std::shared_ptr<ObjectStore> Shared(ObjectStore& store) { return {std::shared_ptr<void>(), &store}; }

class ArchiveIdentity : public Archive {
 protected:
  ArchiveIdentity() : Archive({.shards = 2}) {}

  static void LeaveFence(ObjectStore& store, uint64_t standby) {
    ASSERT_TRUE(store.Create(archive::PromotionFence{standby}.Path()).value()->Finish());
  }
  // As if the operator had put another cluster's archive at the path.
  void ReplaceTheArchive() {
    archive.drive().Wipe();
    ASSERT_TRUE(Succeeded(Repository::Claim(Shared(archive.store()), "other", kOther)));
  }
  std::string ErrorOfAWrite() { return Client(cluster).Run(Set("k", "v")).error; }

  static constexpr archive::Label kOther{77, 2, 5};
  ArchiveOperator other{cluster, "/other"};
};

TEST_F(ArchiveIdentity, AnotherArchiveAtThePathRenewsNoLease) {
  ASSERT_TRUE(Succeeded(archive.Lease(10s)));
  ASSERT_NO_FATAL_FAILURE(ReplaceTheArchive());
  world.RunFor(11s);
  EXPECT_EQ(ErrorOfAWrite(), "CLUSTERDOWN");
}

TEST_F(ArchiveIdentity, AnotherArchivesFenceClosesNothing) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  ASSERT_NO_FATAL_FAILURE(ReplaceTheArchive());
  LeaveFence(archive.store(), 1);
  world.RunFor(5s);
  EXPECT_EQ(ErrorOfAWrite(), "");
}

TEST_F(ArchiveIdentity, NoRequestCountsForTheArchiveIfItsPathWasSwappedAtAnyPoint) {
  const archive::Label label{78, 2, 6};
  for (int call = 0; call < 30; ++call) {
    for (ArchiveOperator* place : {&archive, &other}) place->drive().Wipe();
    const auto own = Repository::Claim(Shared(archive.store()), "own", label).value();
    ASSERT_TRUE(Succeeded(Repository::Claim(Shared(other.store()), "other", kOther)));
    LeaveFence(archive.store(), 1);
    LeaveFence(other.store(), 2);
    for (const auto& [first, second] : {std::pair(&archive, &other), std::pair(&other, &archive)}) {
      const auto swapped = [&, from = first, to = second] {
        return std::make_unique<Repository>(std::make_shared<SwappedStore>(from->store(), to->store(), call), "",
                                            label);
      };
      const auto fences = swapped()->ListFences();
      EXPECT_TRUE(!fences || *fences == own->ListFences().value()) << call;
      const archive::PromotionFence fence{3};
      EXPECT_TRUE(!swapped()->WriteFence(fence) || !own->Lacks(fence.Path())) << call;
      const archive::LogName name{1000, 1};
      EXPECT_TRUE(!swapped()->WriteLog(name, {}, {}) || !own->Lacks(name.Path())) << call;
    }
  }
}

TEST_F(ArchiveIdentity, ASweepDeletesNothingOfAnArchiveThatTakesItsPathMeanwhile) {
  for (ArchiveOperator* place : {&other, &archive}) {
    ASSERT_TRUE(Succeeded(place->Start()));
    ASSERT_EQ(ErrorOfAWrite(), "");
    world.RunFor(15s);
    ASSERT_TRUE(Succeeded(place->Stop()));
  }
  world.RunFor(5s);
  const auto own = Repository::Open(Shared(archive.store()), "own").value();
  const archive::Catalog catalog = archive::Catalog::Read(*own).value();
  const std::vector<std::string> objects = other.drive().Files();
  for (int call = 0;; ++call) {
    const auto store = std::make_shared<SwappedStore>(archive.store(), other.store(), call);
    std::ignore = Sweep(Repository(store, "", own->label()), catalog, 1, catalog.Latest()->second);
    ASSERT_EQ(other.drive().Files(), objects) << call;
    if (!store->swapped()) break;
  }
}

TEST_F(ArchiveIdentity, OfTwoClustersThatClaimAnEmptyPlaceAtOnceOnlyOneGetsIt) {
  for (int call = 0;; ++call) {
    archive.drive().Wipe();
    bool other_won = false;
    const auto store = std::make_shared<SwappedStore>(archive.store(), archive.store(), call, [&] {
      other_won = Repository::Claim(Shared(archive.store()), "place", kOther).has_value();
    });
    const bool won = Repository::Claim(store, "place", {78, 2, 6}).has_value();
    ASSERT_NE(won, other_won) << call;
    ASSERT_EQ(Repository::Open(Shared(archive.store()), "place").value()->label().cluster_id, won ? 78 : 77) << call;
    ASSERT_EQ(archive.drive().Files(), std::vector<std::string>{archive::kLabelPath});
    if (!store->swapped()) break;
  }
}

}  // namespace
}  // namespace tercet::whole::archive_identity_test
