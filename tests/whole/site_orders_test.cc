// An order that one owner refuses changes no shard.

#include "base/admin_key.h"
#include "whole/harness/restore_fixture.h"

namespace tercet::whole::site_orders_test {
namespace {

// A second admin's key has reached every process of both sites, but for one write node of each.
class SiteOrders : public testing::TestWithParam<const char*>, protected TwoSites {
 protected:
  SiteOrders() : TwoSites(1, Shards(8), Shards(8)) {}

  void SetUp() override {
    ASSERT_TRUE(Succeeded(archive.Start()));
    CopyPlace();
    for (Cluster* site : {&source, &target}) {
      for (const std::string& name : site->Nodes(Role::kWrite)) {
        const std::string admins = first.admins + (name == GetParam() ? "" : second.admins);
        site->programs[name].start_node = [admins](Runtime& runtime, NodeOptions options) {
          options.sources.admins = [admins] { return Result<std::string>(admins); };
          return Node::Start(runtime, std::move(options));
        };
        ASSERT_TRUE(Succeeded(site->Start(name)));
      }
      site->world().RunFor(30s);
    }
  }
  static Tool& With(const AdminKeyFiles& admin, Tool&& tool) {
    tool.owners().peers().SetAdminKey(ParseAdminKey(admin.key).value(), Peers::Desk::kNode);
    return tool;
  }
  std::vector<Restoration> Stages(Cluster& site) {
    const Result<restore::States> states = With(first, Tool(site)).Survey();
    std::vector<Restoration> stages;
    for (const restore::ShardState& state : states.value()) stages.push_back(state.restoration);
    return stages;
  }
  void ExpectNoChange(Cluster& site, const std::function<Tool&(Tool&)>& order) {
    const std::vector<Restoration> before = Stages(site);
    EXPECT_THAT(ErrorOf(order(With(second, Tool(site))).Await()), testing::HasSubstr("--admins-file"));
    site.world().RunFor(2s);
    EXPECT_TRUE(Stages(site) == before);
  }

  const AdminKeyFiles first = NewAdminKey();
  const AdminKeyFiles second = NewAdminKey();
};
INSTANTIATE_TEST_SUITE_P(Nodes, SiteOrders, testing::Values("write-1", "write-2", "write-3"));

TEST_P(SiteOrders, ChangeNothingUnlessEveryOwnerTakesTheKey) {
  ExpectNoChange(source, [](Tool& tool) -> Tool& { return tool.Demote(); });
  ASSERT_TRUE(Succeeded(Archived(With(first, Tool(source)).Demote())));
  ExpectNoChange(source, [](Tool& tool) -> Tool& { return tool.Recall(); });
  ExpectNoChange(source, [](Tool& tool) -> Tool& { return tool.TakeOver(); });

  ExpectNoChange(target, [](Tool& tool) -> Tool& { return tool.Restore(At(std::nullopt)); });
  ASSERT_TRUE(Succeeded(With(first, Tool(target)).Restore(At(std::nullopt, Goal::kStandby)).Await()));
  ExpectNoChange(target, [](Tool& tool) -> Tool& { return tool.Restore(Following()); });
  ExpectNoChange(target, [](Tool& tool) -> Tool& { return tool.TakeOver(/*now=*/true); });
}

}  // namespace
}  // namespace tercet::whole::site_orders_test
