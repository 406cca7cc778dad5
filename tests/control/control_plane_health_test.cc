// What status says of etcd and of the controllers.

#include <gmock/gmock.h>

#include "control/rig.h"

namespace tercet::test::control_plane_health_test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class ControlPlane : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.AwaitHealthy());
    leader = rig.Leader().value();
    rig.world.RunFor(5s);
    ASSERT_EQ(rig.Status()["degraded"], false);
    ASSERT_THAT(rig.Get(leader, "/health"), HasSubstr("200"));
  }

  void ExpectTrouble(const std::string& kind, const std::string& words) {
    rig.world.RunFor(8s);
    leader = rig.Leader().value();
    const nlohmann::json status = rig.Status();
    EXPECT_EQ(status["degraded"], true);
    ASSERT_EQ(status["troubles"].size(), 1);
    EXPECT_THAT(status["troubles"][0]["text"].get<std::string>(), HasSubstr(words));
    EXPECT_THAT(rig.Get(leader, "/health"), testing::AllOf(HasSubstr("503"), HasSubstr(words)));
    EXPECT_THAT(rig.Get(leader, "/metrics"), HasSubstr("tercet_cluster_troubles{kind=\"" + kind + "\"} 1"));
  }

  void ExpectMended() {
    rig.world.RunFor(3s);
    EXPECT_THAT(rig.Status()["troubles"], IsEmpty());
  }

  Rig rig{{.controllers = 3}};
  unsigned leader = 0;
};

TEST_F(ControlPlane, AFullEtcdIsTold) {
  rig.etcd.SetFull(true);
  ExpectTrouble("etcd", "etcd is full");
  rig.etcd.SetFull(false);
  ExpectMended();
}

TEST_F(ControlPlane, ADeadEtcdMemberIsNamed) {
  rig.etcd.SetDeadMember("etcd-2:2379");
  ExpectTrouble("etcd", "etcd-2:2379");
  rig.etcd.SetDeadMember("");
  ExpectMended();
}

TEST_F(ControlPlane, ADeadLeaderIsNamedByItsSuccessor) {
  const unsigned dead = leader;
  rig.controller(dead).Kill();
  ExpectTrouble("controller", ToString(rig.addresses()[dead]));
  rig.StartController(dead);
  ExpectMended();
}

}  // namespace
}  // namespace tercet::test::control_plane_health_test
