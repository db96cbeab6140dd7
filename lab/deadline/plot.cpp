#include "lab/deadline/plot.h"

#include <algorithm>
#include <cmath>

namespace tercet::deadline {
namespace {

constexpr const char* kAsItWasColour = "#2166ac";
constexpr const char* kSilentColour = "#e6550d";
constexpr const char* kAdviceColour = "#08895f";

constexpr int kLeft = 84;
constexpr int kTop = 82;
constexpr int kWidth = 370;
constexpr int kHeight = 260;
constexpr int kAcross = kLeft + kWidth + 16;
// Both axes are logarithmic, so zero has a strip of its own at the bottom.
constexpr int kZeroStrip = 26;

std::string text(double x, double y, std::string_view words, std::string_view attributes = "") {
  return fmt::format("<text x='{:.1f}' y='{:.1f}' {}>{}</text>\n", x, y, attributes, words);
}

std::string line(double x1, double y1, double x2, double y2, std::string_view attributes) {
  return fmt::format("<line x1='{:.1f}' y1='{:.1f}' x2='{:.1f}' y2='{:.1f}' {}/>\n", x1, y1, x2, y2,
                     attributes);
}

class Panel {
 public:
  // The vertical axis takes in `mark` too.
  Panel(const Curve& curve, double CurvePoint::*across, double SlipRate::*up, double mark)
      : curve_(curve), across_(across), up_(up), mark_(mark) {
    std::vector<double> values = {mark};
    for (const CurvePoint& point : curve.points) {
      values.insert(values.end(), {point.as_it_was.*up, point.one_host_silent.*up});
    }
    std::erase(values, 0);
    lowest_power_ = std::floor(std::log10(std::ranges::min(values)));
    highest_power_ = std::floor(std::log10(std::ranges::max(values))) + 1;
  }

  std::string draw(int left, std::string_view title, std::string_view x_title,
                   std::string_view mark_title) const {
    std::string svg = fmt::format("<g transform='translate({},{})'>\n", left, kTop) + axes() +
                      text(0, -10, title, "font-weight='bold'") +
                      text(kWidth / 2.0, kHeight + 36, x_title, "text-anchor='middle'");
    svg += line(0, y(mark_), kWidth, y(mark_), "stroke='#444' stroke-dasharray='5 3'") +
           text(kWidth - 4, y(mark_) - 5, mark_title, "text-anchor='end'");
    for (const CurvePoint& point : curve_.points) {
      if (point.deadline_ms != curve_.recommended_deadline_ms) continue;
      svg += line(x(point.*across_), 0, x(point.*across_), kHeight,
                  fmt::format("stroke='{}' stroke-width='2'", kAdviceColour));
    }
    return svg + series(&CurvePoint::as_it_was, kAsItWasColour, 3.5) +
           series(&CurvePoint::one_host_silent, kSilentColour, 1.5) + "</g>\n";
  }

 private:
  double x(double value) const {
    const double low = curve_.points.front().*across_ / 1.1;
    return kWidth * std::log(value / low) / std::log(curve_.points.back().*across_ * 1.1 / low);
  }
  double y(double value) const {
    if (value == 0) return kHeight - kZeroStrip / 3.0;
    return (kHeight - kZeroStrip) * (highest_power_ - std::log10(value)) /
           (highest_power_ - lowest_power_);
  }

  std::string axes() const {
    constexpr const char* kLabel = "fill='#666' text-anchor='end'";
    std::string svg =
        fmt::format("<rect width='{}' height='{}' fill='#f5f5f5'/>\n", kWidth, kHeight);
    for (int power = lowest_power_; power <= highest_power_; ++power) {
      const double value = std::pow(10, power);
      svg += line(0, y(value), kWidth, y(value), "stroke='#ddd'") +
             text(-6, y(value) + 4, fmt::format("{:.7g}", value), kLabel);
    }
    for (const double value : {2, 5, 10, 20, 50, 100, 200}) {
      if (x(value) < 0 || x(value) > kWidth) continue;
      svg += line(x(value), 0, x(value), kHeight, "stroke='#ddd'") +
             text(x(value), kHeight + 16, fmt::format("{:g}", value),
                  "fill='#666' text-anchor='middle'");
    }
    return svg + text(-6, y(0) + 4, "none seen", kLabel);
  }

  std::string series(SlipRate CurvePoint::*rate, const char* colour, double width) const {
    std::string points, dots;
    for (const CurvePoint& point : curve_.points) {
      const double across = x(point.*across_), up = y((point.*rate).*up_);
      points += fmt::format("{:.1f},{:.1f} ", across, up);
      dots += fmt::format("<circle cx='{:.1f}' cy='{:.1f}' r='{}' fill='{}'/>\n", across, up,
                          width + 1, colour);
    }
    return fmt::format("<polyline fill='none' stroke='{}' stroke-width='{}' points='{}'/>\n{}",
                       colour, width, points, dots);
  }

  const Curve& curve_;
  double CurvePoint::*const across_;
  double SlipRate::*const up_;
  const double mark_;
  int lowest_power_ = 0;
  int highest_power_ = 0;
};

}  // namespace

std::string plot_svg(const Curve& curve) {
  const std::string advice =
      curve.recommended_deadline_ms
          ? fmt::format("Recommended deadline: {:g} ms.", *curve.recommended_deadline_ms)
          : "No deadline can be recommended.";
  return fmt::format(
             "<svg xmlns='http://www.w3.org/2000/svg' width='{0}' height='{1}' viewBox='0 0 {0} "
             "{1}' "
             "font-family='sans-serif' font-size='12'>\n"
             "<rect width='100%' height='100%' fill='white'/>\n",
             2 * kAcross, kTop + kHeight + 48) +
         text(8, 22,
              fmt::format("What a deadline buys: the worst of {} guests over {:.0f} s, "
                          "<tspan fill='{}'>as it was</tspan> and "
                          "<tspan fill='{}'>had one host been silent</tspan>",
                          curve.guests, curve.seconds, kAsItWasColour, kSilentColour),
              "font-size='15'") +
         text(8, 44, advice, fmt::format("font-size='15' fill='{}'", kAdviceColour)) +
         Panel(curve, &CurvePoint::deadline_ms, &SlipRate::slips_per_hour, curve.budget_per_hour)
             .draw(kLeft, "Slips an hour", "deadline, ms", "the budget") +
         Panel(curve, &CurvePoint::latency_ms, &SlipRate::bits_per_second,
               curve.bound_bits_per_second)
             .draw(kLeft + kAcross, "The most that so many slips could tell, bit/s",
                   "a reply's mean latency on rung 0, ms", "the bound") +
         "</svg>\n";
}

}  // namespace tercet::deadline
