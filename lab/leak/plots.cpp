// Each panel has two distribution functions. Where nothing leaks, one hides the other.
#include <array>

#include "lab/leak/leak.h"

namespace tercet::leak {
namespace {

constexpr std::array kVariants = {"none", "paper", "second-copy", "scheduled"};
constexpr std::array kHeadings = {"one copy (control)", "StopWatch's rule (control)",
                                  "Tercet, second copy", "Tercet, scheduled"};
constexpr const char* kQuietColour = "#2166ac";
constexpr const char* kNoisyColour = "#e6550d";

constexpr int kLeft = 150;
constexpr int kTop = 62;
constexpr int kWidth = 190;
constexpr int kHeight = 80;
constexpr int kAcross = kWidth + 22;
constexpr int kDown = kHeight + 46;

std::string text(int x, int y, std::string_view words, std::string_view attributes = "") {
  return fmt::format("<text x='{}' y='{}' {}>{}</text>\n", x, y, attributes, words);
}

std::string curve(const std::vector<double>& percentiles, double low, double high,
                  std::string_view attributes) {
  std::string points;
  for (int percent = 1; percent <= 99; ++percent) {
    points += fmt::format("{:.1f},{:.1f} ", (percentiles[percent] - low) / (high - low) * kWidth,
                          kHeight * (1 - percent / 100.0));
  }
  return fmt::format("<polyline fill='none' {} points='{}'/>\n", attributes, points);
}

std::string panel(const ChannelResult& channel, int x, int y) {
  const double low = std::min(channel.quiet_ms[1], channel.noisy_ms[1]);
  const double high = std::max({channel.quiet_ms[99], channel.noisy_ms[99], low + 0.1});
  const std::string figures =
      fmt::format("KS {:.3f}, decoded {:.0f}%", channel.ks.value, 100 * channel.accuracy.value);
  return fmt::format(
             "<g transform='translate({},{})'>\n<rect width='{}' height='{}' fill='#f5f5f5'/>\n", x,
             y, kWidth, kHeight) +
         curve(channel.quiet_ms, low, high,
               fmt::format("stroke='{}' stroke-width='3.5'", kQuietColour)) +
         curve(channel.noisy_ms, low, high,
               fmt::format("stroke='{}' stroke-width='1.5'", kNoisyColour)) +
         text(0, -5, figures, channel.above_chance() ? "font-weight='bold'" : "") +
         text(0, kHeight + 13, fmt::format("{:.1f}", low), "fill='#666'") +
         text(kWidth, kHeight + 13, fmt::format("{:.1f} ms", high),
              "fill='#666' text-anchor='end'") +
         "</g>\n";
}

}  // namespace

std::string plot_svg(const LeakReport& report, Channel channel) {
  std::vector<std::string> senders = report.senders();
  for (const TrialResult& trial : report.trials) {
    if (trial.key) std::erase(senders, trial.sender);
  }
  std::string svg = fmt::format(
      "<svg xmlns='http://www.w3.org/2000/svg' width='{0}' height='{1}' viewBox='0 0 {0} {1}' "
      "font-family='sans-serif' font-size='12'>\n<rect width='100%' height='100%' fill='white'/>\n",
      kLeft + kAcross * kVariants.size(), kTop + kDown * senders.size());
  svg += text(8, 18,
              fmt::format("{}: cumulative distribution <tspan fill='{}'>during 0s</tspan> and "
                          "<tspan fill='{}'>during 1s</tspan>",
                          kChannelNames[channel], kQuietColour, kNoisyColour),
              "font-size='14'");
  for (int column = 0; column < std::ssize(kVariants); ++column) {
    svg += text(kLeft + kAcross * column, 40, kHeadings[column], "font-weight='bold'");
  }
  for (int row = 0; row < std::ssize(senders); ++row) {
    const int y = kTop + kDown * row;
    svg += text(8, y + kHeight / 2, senders[row]);
    for (int column = 0; column < std::ssize(kVariants); ++column) {
      if (const TrialResult* trial = report.find(senders[row], kVariants[column])) {
        svg += panel(trial->channels[channel], kLeft + kAcross * column, y);
      }
    }
  }
  return svg + "</svg>\n";
}

std::string page_html(const LeakReport& report) {
  std::string page =
      "<!doctype html>\n<meta charset='utf-8'>\n<title>tercet leak</title>\n"
      "<body style='font-family: sans-serif; max-width: 62em; margin: 2em auto'>\n"
      "<h1>What one noisy host tells a guest</h1>\n"
      "<p>A sender signals random bits by interfering or not. Where nothing leaks, the two curves "
      "lie on each other and the decoder is right half the time.</p>\n";
  for (size_t channel = 0; channel < kChannels; ++channel) {
    page += plot_svg(report, static_cast<Channel>(channel));
  }
  return page + "<pre>\n" + describe(report) + "</pre>\n";
}

}  // namespace tercet::leak
