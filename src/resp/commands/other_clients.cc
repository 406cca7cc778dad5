#include "resp/commands/other_clients.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <set>

namespace tercet::resp {
namespace {

using Face = Card::Face;

struct TextField {
  std::string_view name;
  std::string Face::*member;
};

constexpr auto kTextFields = std::to_array<TextField>({{"addr", &Face::address},
                                                       {"laddr", &Face::local_address},
                                                       {"user", &Face::user},
                                                       {"name", &Face::name},
                                                       {"lib-name", &Face::library},
                                                       {"lib-ver", &Face::library_version}});

struct Filter {
  std::set<uint64_t> ids;  // Empty: any.
  std::array<std::optional<std::string_view>, kTextFields.size()> texts;
  uint64_t least_age = 0;
  bool normal = true;  // Every connection is of that type.
  bool skips_asker = false;

  bool Passes(const Card& card, const Client& asker) const {
    return Passes(card.face(), card.age_seconds()) && !(skips_asker && &card == asker.card);
  }
  bool Passes(const Face& face, uint64_t age_seconds) const {
    for (size_t i = 0; i < texts.size(); ++i) {
      if (texts[i] && texts[i] != face.*kTextFields[i].member) return false;
    }
    return normal && (ids.empty() || ids.contains(face.id)) && age_seconds >= least_age;
  }
};

Parse<Filter> ParseFilter(Args words, Filter filter) {
  for (size_t i = 0; i < words.size(); i += 2) {
    if (i + 1 == words.size()) return Wrong(kSyntaxError);
    const std::string_view name = words[i];
    const std::string_view value = words[i + 1];
    const auto* text = std::ranges::find_if(kTextFields, [&](const TextField& field) { return Is(name, field.name); });
    if (text != kTextFields.end()) {
      filter.texts[text - kTextFields.begin()] = value;
    } else if (Is(name, "id")) {
      if (ParseUnsigned(value).value_or(0) == 0) return Wrong("ERR client-id should be greater than 0");
      filter.ids.insert(*ParseUnsigned(value));
      for (; i + 2 < words.size() && ParseUnsigned(words[i + 2]); ++i) filter.ids.insert(*ParseUnsigned(words[i + 2]));
    } else if (Is(name, "maxage")) {
      filter.least_age = ParseUnsigned(value).value_or(0);
      if (filter.least_age == 0) return Wrong("ERR maxage should be an integer greater than 0");
    } else if (Is(name, "type")) {
      filter.normal = Is(value, "normal");
      constexpr std::array kOthers = {"master", "primary", "slave", "replica", "pubsub"};
      if (!filter.normal && std::ranges::none_of(kOthers, [&](const char* type) { return Is(value, type); })) {
        return Wrong(fmt::format("ERR Unknown client type '{}'", Excerpt(value)));
      }
    } else if (Is(name, "skipme") && (Is(value, "yes") || Is(value, "no"))) {
      filter.skips_asker = Is(value, "yes");
    } else {
      return Wrong(kSyntaxError);
    }
  }
  return filter;
}

}  // namespace

void ListClients(const Request& request, Reply& reply) {
  const Parse<Filter> filter = ParseFilter(request.args.subspan(2), {});
  if (!filter) return reply.Error(filter.error().reply);
  std::string lines;
  const auto own = [&](const Card& card) {
    if (filter->Passes(card, request.client)) lines += card.LineWithCounts() + '\n';
  };
  request.host.activity().roster.ForEach(own, [&](const RosterNote::Sketch& sketch) {
    if (filter->Passes(sketch.face, sketch.age_seconds)) lines += sketch.line + '\n';
    return false;
  });
  reply.Verbatim(lines);
}

// A gateway would open its link again at once, and all of that user's clients would have waited for nothing.
void KillClients(const Request& request, Reply& reply) {
  const Args words = request.args.subspan(2);
  if (words.empty()) return reply.Error(WrongArity("client|kill"));
  const bool by_bare_address = words.size() == 1;
  const Parse<Filter> filter = by_bare_address ? ParseFilter(std::array<std::string_view, 2>{"addr", words[0]}, {})
                                               : ParseFilter(words, {.skips_asker = true});
  if (!filter) return reply.Error(filter.error().reply);
  int64_t killed = 0;
  bool met_link = false;
  const auto own = [&](Card& card) {
    if (!filter->Passes(card, request.client)) return;
    if (card.face().link) {
      met_link = true;
      return;
    }
    card.Kill();
    ++killed;
  };
  request.host.activity().roster.ForEach(own, [&](const RosterNote::Sketch& sketch) {
    const bool kills = filter->Passes(sketch.face, sketch.age_seconds);
    killed += kills ? 1 : 0;
    return kills;
  });
  request.client.quit |= request.client.card->killed();
  if (killed == 0 && met_link) {
    return reply.Error("ERR only links of gateways match; send CLIENT KILL to the gateway that the client uses");
  }
  if (!by_bare_address) return reply.Integer(killed);
  killed > 0 ? reply.Ok() : reply.Error("ERR No such client");
}

}  // namespace tercet::resp
